version: v2
clean: true
plugins:
  - local: [npm, exec, --yes, --prefer-offline, --package=@bufbuild/protoc-gen-es@2.11.0, --, protoc-gen-es]
    out: src/generated
    opt: [target=ts, import_extension=js]
