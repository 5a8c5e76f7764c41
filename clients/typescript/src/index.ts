export { Client } from "./client.js";
export { KedgeError } from "./error.js";
export { type Grant, Signer } from "./signer.js";
export type * as types from "./types.js";
export { SignatureError, verifyWebhook } from "./webhook.js";
