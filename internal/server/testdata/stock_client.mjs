// Makes the gRPC and HTTP calls on stdin, each protocol on one connection. See stock_clients_test.go.
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import { buffer, json } from "node:stream/consumers";

const { grpcAddress, httpAddress, authorization, calls } = await json(process.stdin);
const session = http2.connect(`http://${grpcAddress}`);
const agent = new http.Agent({ keepAlive: true, maxSockets: 1 });

async function callHTTP({ method, path }, request) {
  const [response] = await once(http.request(`http://${httpAddress}${path}`, { method, agent, headers: { authorization } }).end(request), "response");
  return { code: response.statusCode, body: await buffer(response) };
}

async function callGRPC({ path }, request) {
  const stream = session.request({
    ":method": "POST", ":path": path, "content-type": "application/grpc", te: "trailers", "grpc-timeout": "60S", authorization,
  });
  const fields = {};
  for (const event of ["response", "trailers"]) stream.on(event, (received) => Object.assign(fields, received));
  const prefix = Buffer.alloc(5);
  prefix.writeUInt32BE(request.length, 1);
  stream.write(Buffer.concat([prefix, request]), () => stream.end()); // As in grpc-js, an empty frame ends the stream.
  const message = await buffer(stream);
  const code = Number(fields["grpc-status"]);
  return { code, body: code ? Buffer.from(fields["grpc-status-details-bin"], "base64") : message.subarray(5) };
}

const results = [];
for (const call of calls) {
  const { code, body } = await (call.method ? callHTTP : callGRPC)(call, Buffer.from(call.request, "base64"));
  results.push({ code, body: body.toString("base64") });
}
console.log(JSON.stringify(results));
session.close();
agent.destroy();
