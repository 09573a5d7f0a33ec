const TOKEN_KEY = 'flowstitch-token';
export const HTTP_BAD_REQUEST = 400;
export const HTTP_UNAUTHORIZED = 401;
export const HTTP_NOT_FOUND = 404;

/** @typedef {{signal?: AbortSignal, body?: Blob, token?: string}} RequestOptions */

export class ApiError extends Error {
  /**
   * @param {string} message
   * @param {number} status
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export class ConnectionError extends Error {}

/**
 * @param {unknown} error
 * @param {number} status
 */
export function hasStatus(error, status) {
  return error instanceof ApiError && error.status === status;
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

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

/** @returns {never} */
function throwConnectionError() {
  throw new ConnectionError('The collector does not answer.');
}

/**
 * A browser refuses to read a chosen file that has changed on disk since.
 * @param {Blob} [body]
 */
async function throwRequestError(body) {
  await body?.arrayBuffer().catch(() => {
    throw new ApiError('A chosen file has changed on disk. Choose it again.', HTTP_BAD_REQUEST);
  });
  return throwConnectionError();
}

/**
 * Omits empty parameters.
 * @param {keyof Responses} route
 * @param {TextRecord} parameters
 * @param {RequestOptions} options
 */
async function sendRequest(route, parameters, {signal, body, token}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const headers = {Authorization: `Bearer ${token ?? sessionStorage.getItem(TOKEN_KEY)}`};
  const request = {method: body ? 'POST' : 'GET', headers, body, signal};
  const response =
      await fetch(`v1/${route}?${query}`, request).catch(() => throwRequestError(body));
  if (response.ok) return response;
  const {error} = await response.json().catch(() => ({error: `HTTP status ${response.status}`}));
  throw new ApiError(error, response.status);
}

/**
 * @template {keyof Responses} Route
 * @param {Route} route
 * @param {TextRecord} parameters
 * @param {RequestOptions} options
 * @returns {Promise<Responses[Route]>}
 */
export async function fetchJson(route, parameters, options) {
  return (await sendRequest(route, parameters, options)).json().catch(throwConnectionError);
}

/**
 * The rows of a route, and the epochs that the collector selected for them.
 * @template {'billing'|'totals'} Route
 * @param {Route} route
 * @param {TextRecord} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<{period: EpochRange, rows: Responses[Route]}>}
 */
export async function fetchRows(route, parameters, signal) {
  const response = await sendRequest(route, parameters, {signal});
  const [firstEpoch, epochCount, epochUs] = ['First-Epoch', 'Epoch-Count', 'Epoch-Us'].map(
      (name) => Number(response.headers.get(`Flowstitch-${name}`)));
  const period = {
    first_epoch: firstEpoch,
    epoch_count: epochCount,
    start_us: firstEpoch * epochUs,
    end_us: (firstEpoch + epochCount) * epochUs
  };
  return {period, rows: await response.json().catch(throwConnectionError)};
}

/**
 * @param {TextRecord} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<Statement>}
 */
export async function fetchBills(parameters, signal) {
  const {period, rows} = await fetchRows('billing', parameters, signal);
  return {period, bills: /** @type {Bill[]} */ (rows)};
}

/**
 * Rejects if the response is truncated.
 * @param {keyof Responses} route
 * @param {TextRecord} parameters
 * @param {Blob} [body]
 */
export async function fetchCsv(route, parameters, body) {
  const response = await sendRequest(route, {...parameters, format: 'csv'}, {body});
  return response.blob().catch(throwConnectionError);
}
