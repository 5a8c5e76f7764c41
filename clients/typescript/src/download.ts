import http from "node:http";
import https from "node:https";
import { Readable } from "node:stream";

/** Node's fetch takes the close of such an answer's connection for its end, even if its last chunk has not come. */
export function mayHideACut({ headers }: Response): boolean {
  return headers.has("Transfer-Encoding") && /\bclose\b/i.test(headers.get("Connection") ?? "");
}

/** A fetch for a GET, whose body fails if it is cut. */
export const strictFetch: typeof fetch = async (url, init) => {
  const options = { headers: Object.fromEntries(new Headers(init?.headers)), signal: init?.signal ?? undefined };
  const answer = await new Promise<http.IncomingMessage>((resolve, reject) => {
    (String(url).startsWith("https:") ? https : http).get(String(url), options, resolve).on("error", reject);
  });
  const headers = Object.entries(answer.headers).map(([name, value]): [string, string] => [name, String(value)]);
  return new Response(Readable.toWeb(answer) as ReadableStream, { status: answer.statusCode, headers });
};
