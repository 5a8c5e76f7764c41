import { createHmac, createPrivateKey, createSecretKey, type KeyObject, randomBytes } from "node:crypto";
import { type JWTHeaderParameters, type JWTPayload, SignJWT } from "jose";
import type * as types from "./types.js";

const maxTokenBytes = 4096;
const minSecretBytes = 16;

/** What the holder of a token may do. */
export type Grant = Omit<types.NewToken, "expires"> &
  Required<Pick<types.NewToken, "subject" | "repos" | "access" | "ttl_seconds">>;

function algorithmOf({ asymmetricKeyType: type, asymmetricKeyDetails: details }: KeyObject): string {
  const bits = details?.modulusLength ?? 0;
  if (type === "ed25519") return "EdDSA";
  if (type === "ec" && details?.namedCurve === "prime256v1") return "ES256";
  if (type === "rsa" && bits >= 2048 && bits <= 4096) return "RS256";
  throw new TypeError("the private key is not Ed25519, P-256, or RSA of 2,048 to 4,096 bits");
}

/** Mints tokens with no call to a server. */
export class Signer {
  private constructor(
    private readonly key: KeyObject,
    private readonly header: JWTHeaderParameters,
    private readonly claims: JWTPayload,
  ) {}

  /** Signs with the cluster's secret, or the first of a list with commas. */
  static fromSecret(secret: string): Signer {
    const first = Buffer.from(secret.split(",")[0]?.trim() ?? "");
    if (first.length < minSecretBytes) throw new TypeError(`a secret has at least ${minSecretBytes} characters`);
    return new Signer(
      createSecretKey(createHmac("sha256", first).update("kedge token").digest()),
      { alg: "HS256" },
      {},
    );
  }

  /** Signs for servers that have --token-keys, with their --token-issuer and --token-audience. */
  static fromPrivateKey(pem: string, options: { issuer: string; audience: string; keyId?: string }): Signer {
    const key = createPrivateKey(pem);
    return new Signer(
      key,
      { alg: algorithmOf(key), kid: options.keyId },
      { iss: options.issuer, aud: options.audience },
    );
  }

  /** Returns a token with a random id. */
  async mint({ subject, ttl_seconds, ...scope }: Grant): Promise<string> {
    if (!scope.repos?.length || !["read", "write", "admin"].includes(scope.access)) {
      throw new TypeError("a token needs repositories and a level of access");
    }
    if (!Number.isFinite(ttl_seconds) || ttl_seconds <= 0) {
      throw new TypeError("a token needs a lifetime, which is a number of seconds above zero");
    }
    if (scope.ref_prefixes?.length === 0) {
      throw new TypeError("the list of ref prefixes is empty: leave it out for no limit, or give read access");
    }
    const iat = Math.floor(Date.now() / 1000);
    const claims = {
      ...scope,
      ...this.claims,
      jti: randomBytes(16).toString("hex"),
      sub: subject,
      iat,
      exp: iat + ttl_seconds,
    };
    const token = await new SignJWT(claims).setProtectedHeader(this.header).sign(this.key);
    if (token.length > maxTokenBytes) throw new TypeError(`the token would be longer than ${maxTokenBytes} bytes`);
    return token;
  }
}
