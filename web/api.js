const TOKEN_KEY = 'flowstitch-token';
const HTTP_UNAUTHORIZED = 401;
const DEFAULT_TIMEOUT_MS = 30000;

/** @type {Map<string, AbortController>} */
const pendingRequests = new Map();

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Aborts the pending request of the same `view`, so that a late response cannot replace a newer
 * one. Omits empty parameters. Removes a token that the collector refuses.
 * @template {keyof Responses} Route
 * @param {string} view
 * @param {Route} route
 * @param {Record<string, string>} parameters
 * @returns {Promise<Responses[Route]>}
 */
export async function fetchJson(view, route, parameters, timeoutMs = DEFAULT_TIMEOUT_MS) {
  pendingRequests.get(view)?.abort();
  const controller = new AbortController();
  pendingRequests.set(view, controller);
  const timer = setTimeout(() => controller.abort(new Error('The request timed out')), timeoutMs);
  try {
    const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
    const response = await fetch(`v1/${route}?${query}`, {
      headers: {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`},
      signal: controller.signal,
    });
    if (response.status === HTTP_UNAUTHORIZED) removeToken();
    const body = await response.json();
    if (!response.ok) throw new Error(body.error);
    return body;
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Returns an empty string if a newer request aborted this one.
 * @param {unknown} error
 */
export function getErrorMessage(error) {
  if (!(error instanceof Error)) return String(error);
  return error.name === 'AbortError' ? '' : error.message;
}
