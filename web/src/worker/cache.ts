// Serves the chat page while its node is down, so that it can go on through a sibling.

declare const self: ServiceWorkerGlobalScope;

const FILES = ["", "assets/chat.js", "assets/style.css", "assets/icon.svg"].map(
  (path) => self.registration.scope + path,
);
const PATIENCE_MS = 1000;
/** After one file has waited in vain, the rest of that page does not. */
const ONE_LOAD_MS = 5000;

let failedAt = -Infinity;

const ignore = () => undefined;
const open = () => caches.open(`ledgerpost ${self.registration.scope}`);
const withoutFragment = (url: string) => url.replace(/#.*/s, "");

const namesSiblings = ({ headers }: Response) =>
  !!headers.get("content-security-policy")?.includes("://");

export const isKept = ({ url, method }: Request) =>
  method === "GET" && FILES.includes(withoutFragment(url));

export const keepAll = async () => (await open()).addAll(FILES);

/** The node's answer if it comes in time, since the page's policy names the siblings. */
export async function serve(event: FetchEvent): Promise<Response> {
  const [cache, url] = [await open().catch(ignore), withoutFragment(event.request.url)];
  const kept = await cache?.match(url).catch(ignore);
  const fresh = fetch(event.request).then(async (response) => {
    // A wiped node names none either. The page asks for a new copy once its node says that it has none.
    const isPage = url === self.registration.scope;
    if (isPage && kept && response.ok && namesSiblings(kept) && !namesSiblings(response))
      return kept;
    // With no room for it, an earlier copy must go too, since it may not fit the page's other files.
    if (response.ok)
      await cache?.put(url, response.clone()).catch(() => cache.delete(url).catch(ignore));
    return response;
  });
  event.waitUntil(fresh.catch(ignore));
  if (!kept) return fresh;
  if (performance.now() - failedAt < ONE_LOAD_MS) return kept;
  const late = new Promise<undefined>((resolve) => setTimeout(resolve, PATIENCE_MS));
  const answer = await Promise.race([fresh, late]).catch(ignore);
  if (answer && answer.status < 500) return answer;
  failedAt = performance.now();
  return kept;
}
