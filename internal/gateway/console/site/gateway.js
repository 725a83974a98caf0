// The console's requests, which are those of docs/api.md.

const requestTimeout = 30_000;
const readyTimeout = 4000;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const authorization = () => ({ Authorization: `Bearer ${sessionStorage.getItem('token')}` });

// inPlainWords replaces the browser's own text for a failure, such as "Failed to fetch". A request that the console has given up stays as it is.
const inPlainWords = (words) => (error) => {
  if (error.name === 'AbortError') throw error;
  throw new Error(error.name === 'TimeoutError' ? 'the gateway did not answer in time' : words, { cause: error });
};

const brokeOff = inPlainWords('the answer broke off');

async function request(method, target, signal = AbortSignal.timeout(requestTimeout), headers = authorization()) {
  const response = await fetch(target, { method, headers, signal, cache: 'no-store' }).catch(inPlainWords('the gateway cannot be reached'));
  if (!response.ok) {
    if (method === 'HEAD' && response.status !== 404) await request('GET', target, signal, { ...headers, Range: 'bytes=0-0' }); // Only the answer to a GET has the reason.
    const problem = await response.json().catch(() => {});
    throw new Refusal(response.status, problem?.message ?? `the gateway answered ${response.status}`);
  }
  const json = () => response.json().catch(inPlainWords("the answer broke off, or is not a gateway's"));
  return { headers: response.headers, body: response.body, json };
}

// probe fails as a read of a shared URL would.
export const probe = (url, signal) => request('HEAD', url, signal, {});

// whyUnready returns the gateway's own word on why it cannot serve, if it has one, and fails if it does not answer.
export async function whyUnready() {
  const response = await fetch('/readyz', { signal: AbortSignal.timeout(readyTimeout), cache: 'no-store' });
  return response.ok ? undefined : (await response.text()).trim();
}

// The whole name is one segment of the path, or the browser would resolve a key such as "../a".
const path = (bucket, key, route = 'files') => `/v1/${route}/${encodeURIComponent(`${bucket}/${key}`)}`;

export const status = async () => (await request('GET', '/v1/status')).json();

export const access = async () => (await request('GET', '/v1/access')).json();

export const describeBucket = async (bucket, signal) => (await request('GET', `/v1/buckets/${encodeURIComponent(bucket)}`, signal)).json();

// The gateway takes no "+" for a space.
const query = (options) => String(new URLSearchParams(options)).replaceAll('+', '%20');

export const list = async (bucket, options, signal) =>
  (await request('GET', `${path(bucket, '')}?list&${query(options)}`, signal)).json();

// find returns a file as a listing shows it, if it exists.
export const find = async (bucket, key, signal) => (await list(bucket, { prefix: key, limit: 1 }, signal)).files.find((file) => file.key === key);

// findById also finds a file that has left the prefix, under any name that the key may read.
export const findById = async (bucket, prefix, file, signal) => (await list(bucket, { prefix, file }, signal)).files[0];

export const changes = async (bucket, prefix, after, signal) =>
  (await request('GET', `${path(bucket, '')}?changes&${query({ prefix, after })}`, signal)).json();

async function* recordsOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = '', part; !(part = await reader.read().catch(brokeOff)).done; ) {
      const lines = (rest + part.value).split('\n');
      rest = lines.pop();
      yield* lines.map((line) => JSON.parse(line));
    }
  } catch (error) {
    throw error instanceof SyntaxError ? new Error("the answer is not a gateway's") : error;
  } finally {
    reader.cancel().catch(() => {});
  }
}

// search returns the matching lines of a file with an id, or else of a prefix, and the record that ended the answer.
export async function search({ bucket, prefix, file, pattern, since, until, invert, fields = [] }, page, signal) {
  const options = [...Object.entries({ prefix, file, since, until, invert, ...page }).filter(([, value]) => value), ...fields.map((field) => ['field', field])];
  const lines = [];
  for await (const record of recordsOf(await request('GET', `${path(bucket, '')}?unbroken&${query([['grep', pattern], ...options])}`, signal))) {
    signal.throwIfAborted();
    if (record.line === undefined) return { lines, ...record };
    lines.push(record);
  }
  throw new Error('the answer broke off');
}

export const describe = async (bucket, key, signal) => (await request('HEAD', path(bucket, key), signal)).headers;

export async function layout(bucket, key, signal) {
  const response = await request('GET', `${path(bucket, key)}?layout`, signal);
  return { headers: response.headers, ...(await response.json()) };
}

export const repack = (bucket, key, signal) => request('POST', `${path(bucket, key)}?repack`, signal);

export const shareFile = async (bucket, key, seconds, signal) =>
  (await (await request('POST', `${path(bucket, key, 'shares')}?file&seconds=${seconds}`, signal)).json()).path;

export const sharePrefix = async (bucket, prefix, seconds, signal) =>
  (await (await request('POST', `${path(bucket, prefix, 'shares')}?seconds=${seconds}`, signal)).json()).path;

// fetch cannot tell how much of a body it has sent.
export const put = (bucket, key, file, conditions, progress) => new Promise((resolve, reject) => {
  const upload = Object.assign(new XMLHttpRequest(), { responseType: 'json' });
  upload.open('PUT', path(bucket, key));
  for (const [name, value] of Object.entries({ ...authorization(), ...conditions })) upload.setRequestHeader(name, value);
  upload.upload.onprogress = ({ loaded, total }) => progress(loaded / total);
  upload.onerror = () => reject(new Error('the connection broke, so it may or may not be stored'));
  upload.onload = () => (upload.status === 200 ? resolve() : reject(new Refusal(upload.status, upload.response?.message ?? `the gateway answered ${upload.status}`)));
  upload.send(file);
});
