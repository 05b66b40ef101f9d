export const tokenStorageKey = "fairlog-token";

// fetchJson calls the HTTP API with the stored token. If the node answered, the error has its httpStatus.
export async function fetchJson(path, timeoutMs = 15000) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenStorageKey)}` },
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({}));
  throw Object.assign(new Error(failure.message ?? `HTTP ${response.status}`), { httpStatus: response.status });
}

export async function fetchPages(path, parameters = {}) {
  const pages = [];
  do {
    const query = new URLSearchParams({ ...parameters, pageToken: pages.at(-1)?.nextPageToken ?? "" });
    pages.push(await fetchJson(`${path}?${query}`));
  } while (pages.at(-1).nextPageToken);
  return pages;
}
