// The package as Node.js imports it. Its release 20 has no WebSocket of its own.

import NodeSocket from "ws";
import { useWebSocket } from "../src/client/connection.ts";

class Socket extends NodeSocket {
  /** Otherwise a node that does not answer would keep the process alive for 30 s. */
  override close(): void {
    super.close();
    setTimeout(() => this.terminate(), 500).unref();
  }
}

useWebSocket(Socket as unknown as typeof WebSocket);

export * from "../src/client/index.ts";
