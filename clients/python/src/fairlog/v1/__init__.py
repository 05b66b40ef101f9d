"""The protobuf messages and gRPC stubs of the API, which scripts/generate writes."""
