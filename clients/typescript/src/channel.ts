/** A gRPC channel that owns its socket. grpc-js alone neither limits nor cancels an attempt to connect. */

import { isIP } from "node:net";
import { checkServerIdentity, type SecureContext } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import { findProxy, TunnelCredentials } from "./proxy.js";

const STATE_CHECK_INTERVAL_MS = 2000;
const CONNECT_TIMEOUT_MS = 16_000; // Includes a slow name lookup.
const SCHEME = "fairlog";
const SOCKET_SET = "fairlog.socket_set";

const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  "grpc.max_receive_message_length": 128 << 20, // The page of the largest append has about 100 MiB.
  "grpc-node.flow_control_window": 4 << 20,
  "grpc.use_local_subchannel_pool": 1, // Each channel has a connection of its own.
  "grpc.enable_retries": 0, // Only the SDK may repeat a send, because it counts them.
  "grpc.enable_channelz": 0,
  "grpc.enable_http_proxy": 0, // See proxy.ts.
  "grpc.service_config_disable_resolution": 1,
  "grpc.dns_min_time_between_resolutions_ms": 500, // The default keeps a node's previous IP address for 30 s.
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": 500,
  "grpc.client_idle_timeout_ms": 30_000, // A search connects to every replica, and nodes limit their connections.
  "grpc.keepalive_time_ms": 5000, // Pings replace a half-open connection.
  "grpc.keepalive_timeout_ms": 10_000,
};

/** Gives each dial its own signal, because Node.js never removes the listener that `net.connect` adds to one. */
class SocketSet {
  isDestroyed = false;
  // A socket keeps its signal alive, and so its controller.
  private readonly controllers = new WeakMap<AbortSignal, AbortController>();
  private references: WeakRef<AbortController>[] = [];

  createSignal(): AbortSignal {
    const controller = new AbortController();
    this.controllers.set(controller.signal, controller);
    this.references = [...this.references.filter((reference) => reference.deref()), new WeakRef(controller)];
    // `net.connect` still connects a socket whose signal is aborted before the call.
    if (this.isDestroyed) queueMicrotask(() => controller.abort());
    return controller.signal;
  }

  destroySockets(): void {
    this.isDestroyed = true;
    for (const reference of this.references) reference.deref()?.abort();
  }
}

/** The DNS resolver of gRPC, which passes each address to `net.connect`, with a `signal` in each address. */
class SocketResolver implements grpc.experimental.Resolver {
  private readonly resolver: grpc.experimental.Resolver;

  constructor(
    target: grpc.experimental.GrpcUri,
    listener: grpc.experimental.ResolverListener,
    options: grpc.ChannelOptions,
  ) {
    const sockets: SocketSet = options[SOCKET_SET];
    const addSignal = (address: grpc.experimental.SubchannelAddress) => ({
      ...address,
      get signal() {
        return sockets.createSignal();
      },
    });
    const applyResult: grpc.experimental.ResolverListener = (result, ...others) => {
      if (sockets.isDestroyed) return true; // A result would revive the closed channel, which then dials without end.
      if (!result.ok) return listener(result, ...others);
      const endpoints = result.value.map(({ addresses }) => ({ addresses: addresses.map(addSignal) }));
      return listener(grpc.experimental.statusOrFromValue(endpoints), ...others);
    };
    this.resolver = grpc.experimental.createResolver({ ...target, scheme: "dns" }, applyResult, options);
  }

  static getDefaultAuthority(target: grpc.experimental.GrpcUri): string {
    return target.path;
  }

  updateResolution(): void {
    this.resolver.updateResolution();
  }

  destroy(): void {
    this.resolver.destroy();
  }
}

grpc.experimental.registerResolver(SCHEME, SocketResolver);

export class Channel {
  private readonly client: grpc.Client;
  private readonly sockets = new SocketSet();
  private timer?: NodeJS.Timeout;
  private connectingMs = 0;

  constructor(address: string, secureContext: SecureContext | undefined) {
    const host = address.replace(/^\[|\]?:\d+$/g, "");
    const options: grpc.ChannelOptions = {
      ...CHANNEL_OPTIONS,
      [SOCKET_SET]: this.sockets,
      "grpc.default_authority": address,
    };
    let credentials = grpc.credentials.createInsecure();
    if (secureContext) {
      // gRPC sends the host as the TLS server name, where newer versions of Node.js refuse an IP address.
      // The certificate is verified for the host whatever name is sent.
      credentials = grpc.credentials.createFromSecureContext(secureContext, {
        checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
      });
      options["grpc.ssl_target_name_override"] = isIP(host) ? "fairlog.invalid" : host;
    }
    const proxy = findProxy(address);
    if (proxy) credentials = new TunnelCredentials(credentials, address, proxy);
    this.client = new grpc.Client(`${SCHEME}:${proxy?.address ?? address}`, credentials, options);
  }

  /** Returns the client for a call. The channel closes itself if it then stays without a connection for too long. */
  useClient(): grpc.Client {
    this.timer ??= setInterval(() => this.checkState(), STATE_CHECK_INTERVAL_MS).unref();
    return this.client;
  }

  isClosed(): boolean {
    return this.sockets.isDestroyed;
  }

  close(): void {
    clearInterval(this.timer);
    this.client.close();
    this.sockets.destroySockets();
  }

  private checkState(): void {
    const state = this.client.getChannel().getConnectivityState(false);
    // A channel stays in TRANSIENT_FAILURE during its later attempts.
    const isConnecting = state !== grpc.connectivityState.READY && state !== grpc.connectivityState.IDLE;
    this.connectingMs = isConnecting ? this.connectingMs + STATE_CHECK_INTERVAL_MS : 0;
    if (this.connectingMs >= CONNECT_TIMEOUT_MS) this.close();
    if (state === grpc.connectivityState.IDLE) {
      clearInterval(this.timer);
      this.timer = undefined;
    }
  }
}
