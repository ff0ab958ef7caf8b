import { get } from "./http.ts";
import type { Endpoint, Peer, Series, Status } from "./types.ts";

/** The operator's reports. They need the admin token. */
export class Admin {
  constructor(private readonly endpoint: Endpoint) {}

  status(): Promise<Status> {
    return get(this.endpoint, "status");
  }

  async peers(): Promise<Peer[]> {
    return (await get<{ peers: Peer[] }>(this.endpoint, "peers")).peers;
  }

  /** The finest series first. */
  async activity(): Promise<Series[]> {
    return (await get<{ series: Series[] }>(this.endpoint, "activity")).series;
  }
}
