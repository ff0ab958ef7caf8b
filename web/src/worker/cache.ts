// Serves the chat page while its node is down, so that it can go on through a sibling.

declare const self: ServiceWorkerGlobalScope;

const FILES = ["", "assets/chat.js", "assets/style.css", "assets/icon.svg"].map(
  (path) => self.registration.scope + path,
);
const PATIENCE_MS = 1000;
/** After one file has waited in vain, the rest of that page does not. */
const ONE_LOAD_MS = 5000;

let failedAt = -Infinity;

const open = () => caches.open(`ledgerpost ${self.registration.scope}`);
const withoutFragment = (url: string) => url.replace(/#.*/s, "");

export const isKept = ({ url, method }: Request) =>
  method === "GET" && FILES.includes(withoutFragment(url));

export const keepAll = async () => (await open()).addAll(FILES);

/** The node's answer if it comes in time, since the page's policy names the siblings. */
export async function serve(event: FetchEvent): Promise<Response> {
  const [cache, url] = [await open(), withoutFragment(event.request.url)];
  const fresh = fetch(event.request).then(async (response) => {
    if (response.ok) await cache.put(url, response.clone());
    return response;
  });
  event.waitUntil(fresh.catch(() => undefined));
  const kept = await cache.match(url);
  if (!kept) return fresh;
  if (performance.now() - failedAt < ONE_LOAD_MS) return kept;
  const late = new Promise<undefined>((resolve) => setTimeout(resolve, PATIENCE_MS));
  const answer = await Promise.race([fresh, late]).catch(() => undefined);
  if (answer && answer.status < 500) return answer;
  failedAt = performance.now();
  return kept;
}
