"""Make the gRPC and HTTP calls on stdin, each protocol on one connection. See stock_clients_test.go."""

import base64
import http.client
import json
import sys

import grpc

plan = json.load(sys.stdin)
channel = grpc.insecure_channel(plan["grpcAddress"], options=[("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)])
connection = http.client.HTTPConnection(plan["httpAddress"])
results = []
for call in plan["calls"]:
    request = base64.b64decode(call["request"])
    if call["method"]:
        connection.request(call["method"], call["path"], request or None, {"Authorization": plan["authorization"]})
        response = connection.getresponse()
        code, body = response.status, response.read()
    else:
        try:
            code, body = 0, channel.unary_unary(call["path"])(request, timeout=60, metadata=[("authorization", plan["authorization"])])
        except grpc.RpcError as error:
            code, body = error.code().value[0], dict(error.trailing_metadata())["grpc-status-details-bin"]
    results.append({"code": code, "body": base64.b64encode(body).decode()})
json.dump(results, sys.stdout)
