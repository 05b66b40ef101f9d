/** Tunnels through an HTTP proxy on a socket of the channel. grpc-js would open one that nothing can destroy. */

import { once } from "node:events";
import http from "node:http";
import type { Socket } from "node:net";
import * as grpc from "@grpc/grpc-js";
import { mapProxyName } from "@grpc/grpc-js/build/src/http_proxy.js";

interface HttpProxy {
  address: string;
  /** `user:password`. */
  userInfo?: string;
}

/** Applies the rules of grpc-js for `https_proxy`, `no_proxy` and the related variables. */
export function findProxy(nodeAddress: string): HttpProxy | undefined {
  const { target, extraOptions } = mapProxyName({ path: nodeAddress }, {});
  if (!extraOptions["grpc.http_connect_target"]) return undefined;
  return { address: target.path, userInfo: extraOptions["grpc.http_connect_creds"] };
}

/** Sends `CONNECT` on each socket, and then passes it to the node's credentials. */
export class TunnelCredentials extends grpc.ChannelCredentials {
  constructor(
    private readonly credentials: grpc.ChannelCredentials,
    private readonly nodeAddress: string,
    private readonly proxy: HttpProxy,
  ) {
    super();
  }

  _isSecure(): boolean {
    return this.credentials._isSecure();
  }

  _equals(other: grpc.ChannelCredentials): boolean {
    return other === this;
  }

  _createSecureConnector(
    ...parameters: Parameters<grpc.ChannelCredentials["_createSecureConnector"]>
  ): grpc.experimental.SecureConnector {
    const connector = this.credentials._createSecureConnector(...parameters);
    const connect = connector.connect.bind(connector);
    return Object.assign(connector, { connect: async (socket: Socket) => connect(await this.openTunnel(socket)) });
  }

  private async openTunnel(socket: Socket): Promise<Socket> {
    const { nodeAddress: path, proxy } = this;
    const headers: http.OutgoingHttpHeaders = { Host: path };
    if (proxy.userInfo) headers["Proxy-Authorization"] = `Basic ${Buffer.from(proxy.userInfo).toString("base64")}`;
    const request = http.request({ method: "CONNECT", path, headers, createConnection: () => socket });
    const [{ statusCode }, , head] = await once(request.end(), "connect");
    socket.on("error", () => {}); // The request has removed its listener, and gRPC destroys the socket after a failure.
    if (statusCode !== 200) throw new Error(`proxy ${proxy.address} answered CONNECT with ${statusCode}, expected 200`);
    socket.unshift(head);
    return socket;
  }
}
