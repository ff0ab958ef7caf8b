// A reverse proxy that serves a node under a path, and can lose what goes over its WebSockets.

import { once } from "node:events";
import { createServer, request } from "node:http";
import { connect, type AddressInfo } from "node:net";
import type { Duplex } from "node:stream";
import type { TestContext } from "node:test";
import type { Node } from "./cluster.ts";

const PREFIX = "/some/path";

export async function startProxy(t: TestContext, node: Node) {
  const { hostname: host, port } = new URL(node.url);
  const inner = (url = "") => (url.startsWith(`${PREFIX}/`) ? url.slice(PREFIX.length) : "/none");
  const sockets = new Set<Duplex>();

  const server = createServer((incoming, response) => {
    const { method, headers, url } = incoming;
    const outgoing = request({ host, port, method, headers, path: inner(url) }, (answer) => {
      answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
    });
    incoming.pipe(outgoing).on("error", () => response.destroy());
  });
  server.on("upgrade", ({ url, headers }, client) => {
    const upstream = connect(Number(port), host);
    const lines = Object.entries(headers).map(([name, value]) => `${name}: ${String(value)}\r\n`);
    upstream.write(`GET ${inner(url)} HTTP/1.1\r\n${lines.join("")}\r\n`);
    client.on("data", (bytes: Buffer) => proxy.dropsRequests || upstream.write(bytes));
    upstream.on("data", (bytes) => proxy.dropsAnswers || client.write(bytes));
    for (const socket of [client, upstream]) sockets.add(socket.on("error", () => undefined));
    proxy.connections++;
  });
  await once(server.listen(0, "127.0.0.1"), "listening");

  const proxy = {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}${PREFIX}`,
    token: node.token,
    connections: 0,
    dropsRequests: false,
    dropsAnswers: false,
    /** Breaks every WebSocket, and loses nothing on the next. */
    reset() {
      for (const socket of sockets) socket.destroy();
      proxy.dropsRequests = proxy.dropsAnswers = false;
    },
  };
  t.after(() => {
    server.close().closeAllConnections();
    proxy.reset();
  });
  return proxy;
}
