// The console's requests, which are those of docs/api.md.

const requestTimeout = 30_000;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function request(method, target, signal = AbortSignal.timeout(requestTimeout)) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem('token')}` };
  const response = await fetch(target, { method, headers, signal, cache: 'no-store' });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ message: `the gateway answered ${response.status}` }));
    throw new Refusal(response.status, problem.message);
  }
  return response;
}

// The whole name is one segment of the path, or the browser would resolve a key such as "../a".
const path = (bucket, key) => `/v1/files/${encodeURIComponent(`${bucket}/${key}`)}`;

export const status = async () => (await request('GET', '/v1/status')).json();

// The gateway takes no "+" for a space.
const query = (options) => String(new URLSearchParams(options)).replaceAll('+', '%20');

export const list = async (bucket, options, signal) =>
  (await request('GET', `${path(bucket, '')}?list&${query(options)}`, signal)).json();

export const describe = async (bucket, key, signal) => (await request('HEAD', path(bucket, key), signal)).headers;

export async function layout(bucket, key, signal) {
  const response = await request('GET', `${path(bucket, key)}?layout`, signal);
  return { headers: response.headers, ...(await response.json()) };
}

export const repack = (bucket, key, signal) => request('POST', `${path(bucket, key)}?repack`, signal);
