# Build from the repository root: docker build -f deploy/Dockerfile -t fairlog .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /output/fairlog ./cmd/fairlog && mkdir /output/data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /output/fairlog /usr/local/bin/fairlog
COPY --from=build --chown=nonroot:nonroot /output/data /var/lib/fairlog
VOLUME /var/lib/fairlog
# Mount a directory of the host's tmpfs here. See deploy/README.md.
COPY --from=build --chown=nonroot:nonroot /output/data /run/fairlog
ENV FAIRLOG_RUNTIME_DIR=/run/fairlog
# gRPC, HTTP and peers.
EXPOSE 7400 7401 7402
ENTRYPOINT ["/usr/local/bin/fairlog"]
CMD ["serve", "--config", "/etc/fairlog/fairlog.yaml", "--data-dir", "/var/lib/fairlog"]
