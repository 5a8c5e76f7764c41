import { createHmac, timingSafeEqual } from "node:crypto";
import type * as types from "./types.js";

/** A post is not from the hook, or is too old. */
export class SignatureError extends Error {
  override name = "SignatureError";
}

/** Returns a post's content, given its Kedge-Signature header and its body as it arrived. */
export function verifyWebhook(
  secret: string,
  signature: string | string[] | null | undefined,
  body: Uint8Array | string,
  { toleranceSeconds = 300 } = {},
): types.Delivery {
  if (!secret) throw new TypeError("the hook's secret is empty");
  const [, time, given] = /^t=(\d{1,15}),v1=([0-9a-f]{64})$/.exec(String(signature)) ?? [];
  if (!time || !given) throw new SignatureError("the Kedge-Signature header is missing or malformed");
  const expected = createHmac("sha256", secret).update(`${time}.`).update(body).digest();
  if (!timingSafeEqual(expected, Buffer.from(given, "hex"))) {
    throw new SignatureError("the signature is not that of this body and secret");
  }
  if (Math.abs(Date.now() / 1000 - Number(time)) > toleranceSeconds) {
    throw new SignatureError(`the post was not signed within ${toleranceSeconds} s of now`);
  }
  return JSON.parse(Buffer.from(body).toString());
}
