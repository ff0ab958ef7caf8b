import { call } from "./http.ts";
import type { Bytes, Endpoint, Operators, Peer, Series, Status, Users } from "./types.ts";

/** The operator's reports. They need the admin token. */
export class Admin {
  constructor(private readonly endpoint: Endpoint) {}

  status(): Promise<Status> {
    return call(this.endpoint, "status");
  }

  async peers(): Promise<Peer[]> {
    return (await call<{ peers: Peer[] }>(this.endpoint, "peers")).peers;
  }

  operators(): Promise<Operators> {
    return call(this.endpoint, "operators");
  }

  users(): Promise<Users> {
    return call(this.endpoint, "users");
  }

  /** The finest series first. */
  async activity(): Promise<Series[]> {
    return (await call<{ series: Series[] }>(this.endpoint, "activity")).series;
  }

  /** The bytes of the last 62 days, by their dates in UTC. */
  async days(): Promise<Record<string, Bytes>> {
    return (await call<{ days: Record<string, Bytes> }>(this.endpoint, "activity")).days;
  }
}
