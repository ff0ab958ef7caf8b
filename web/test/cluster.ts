// A real network for the tests: three stores and a relay, as processes.

import assert from "node:assert/strict";
import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions, type Endpoint } from "ledgerpost-web";

export const BINARY =
  process.env.LEDGERPOST ?? join(import.meta.dirname, "../../target/debug/ledgerpost");
/** Far longer than anything takes: a test waits for a result, and never judges its speed. */
export const PATIENCE_MS = 90_000;

export interface Node extends Endpoint {
  url: string;
  name: string;
  id: string;
  pid: number;
  config: string;
}

/** Repeats `check` until it no longer throws. */
export async function eventually<T>(check: () => T | Promise<T>, ms = PATIENCE_MS): Promise<T> {
  for (const deadline = Date.now() + ms; ; await sleep(100)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

export const numbered = (count: number, from = 0) =>
  Array.from({ length: count }, (_, index) => `message ${from + index}`);

/** Starts the network, and stops it after the file's tests. */
export async function startCluster(...options: string[]) {
  const dir = await mkdtemp(join(tmpdir(), "ledgerpost-web-"));
  const children: ChildProcess[] = [];
  const clients: Client[] = [];
  const run = (...args: string[]) => {
    const child = spawn(BINARY, args, { stdio: ["ignore", "pipe", "ignore"] });
    children.push(child);
    return child;
  };
  after(async () => {
    clients.forEach((client) => client.close());
    await Promise.all(children.filter((child) => child.kill()).map((child) => once(child, "exit")));
    await rm(dir, { recursive: true });
  });

  const size = options.some((it) => it.startsWith("--nodes")) ? [] : ["--nodes=4"];
  const up = run("cluster", "up", "--dir", dir, ...size, "--stores=3", ...options);
  await Promise.race([once(up.stdout, "data"), once(up, "exit")]);
  const manifest = JSON.parse(await readFile(join(dir, "cluster.json"), "utf8")) as {
    nodes: (Node & { api: string })[];
  };
  const nodes = manifest.nodes.map((node): Node => ({ ...node, url: node.api }));
  const [store, , , relay, fifth] = nodes;
  assert(store && relay);

  const call = async (node: Node, method: string, path: string, body?: object) => {
    const headers = { authorization: `Bearer ${node.token}` };
    const response = await fetch(`${node.url}/v1/${path}`, {
      method,
      headers,
      body: JSON.stringify(body),
    });
    assert(response.ok, `${method} ${path}: ${response.status}`);
    return response;
  };

  return {
    dir,
    store,
    relay,
    fifth,
    async connect(endpoint: Endpoint, options?: ClientOptions) {
      const client = await Client.connect(endpoint, { patienceMs: PATIENCE_MS, ...options });
      clients.push(client);
      return client;
    },
    async addUser(
      node: Node,
      user: { name: string; rate?: number; burst?: number; quota?: object },
    ) {
      const response = await call(node, "POST", "users", user);
      return { url: node.url, token: ((await response.json()) as { token: string }).token };
    },
    revokeUser: (node: Node, name: string) => call(node, "DELETE", `users/${name}`),
    /** Cuts `node` off from the others while `meanwhile` runs. */
    async partition(node: Node, meanwhile: () => Promise<unknown>) {
      execFileSync(BINARY, ["cluster", "partition", "--dir", dir, node.name]);
      try {
        await meanwhile();
      } finally {
        execFileSync(BINARY, ["cluster", "heal", "--dir", dir]);
      }
    },
    /** Has `node` block `topic` while `meanwhile` runs. */
    async block(node: Node, topic: string, meanwhile: () => Promise<unknown>) {
      const usual = await readFile(node.config, "utf8");
      await writeFile(node.config, usual.replace("topics = []", `topics = ["${topic}"]`));
      process.kill(node.pid, "SIGHUP");
      try {
        await eventually(() =>
          assert.rejects(call(node, "GET", `topics/${topic}/messages`), /403/),
        );
        await meanwhile();
      } finally {
        await writeFile(node.config, usual);
        process.kill(node.pid, "SIGHUP");
      }
    },
    async pause(node: Node, meanwhile: () => Promise<unknown>) {
      process.kill(node.pid, "SIGSTOP");
      await meanwhile().finally(() => process.kill(node.pid, "SIGCONT"));
    },
    /** Kills `node`, runs `meanwhile`, and starts it again. */
    async crash(node: Node, meanwhile: () => Promise<unknown>) {
      process.kill(node.pid, "SIGKILL");
      try {
        await eventually(() => assert.rejects(fetch(node.url)));
        await meanwhile();
      } finally {
        node.pid = run("node", "--config", node.config).pid ?? assert.fail("it did not start");
        await eventually(() => call(node, "GET", "health"));
      }
    },
  };
}
