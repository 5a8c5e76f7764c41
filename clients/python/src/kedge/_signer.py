import hmac
import secrets
import time
from typing import Any, Literal

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from cryptography.hazmat.primitives.serialization import load_pem_private_key

MAX_TOKEN_BYTES = 4096
MIN_SECRET_BYTES = 16


class Signer:
    """Mints tokens with no call to a server. Make one with from_secret or from_private_key."""

    def __init__(self, key: Any, algorithm: str, claims: dict[str, str], key_id: str | None = None) -> None:
        self._key = key
        self._algorithm = algorithm
        self._claims = claims
        self._headers = {"kid": key_id} if key_id else None

    @classmethod
    def from_secret(cls, secret: str) -> "Signer":
        """Sign with the cluster's secret, or the first of a list with commas."""
        first = secret.split(",")[0].strip().encode()
        if len(first) < MIN_SECRET_BYTES:
            raise ValueError(f"a secret has at least {MIN_SECRET_BYTES} characters")
        return cls(hmac.digest(first, b"kedge token", "sha256"), "HS256", {})

    @classmethod
    def from_private_key(cls, pem: bytes, *, issuer: str, audience: str, key_id: str | None = None) -> "Signer":
        """Sign for servers that have --token-keys, with their --token-issuer and --token-audience."""
        key = load_pem_private_key(pem, password=None)
        if isinstance(key, ed25519.Ed25519PrivateKey):
            algorithm = "EdDSA"
        elif isinstance(key, ec.EllipticCurvePrivateKey) and isinstance(key.curve, ec.SECP256R1):
            algorithm = "ES256"
        elif isinstance(key, rsa.RSAPrivateKey) and 2048 <= key.key_size <= 4096:
            algorithm = "RS256"
        else:
            raise ValueError("the private key is not Ed25519, P-256, or RSA of 2,048 to 4,096 bits")
        return cls(key, algorithm, {"iss": issuer, "aud": audience}, key_id)

    def mint(
        self,
        *,
        subject: str,
        repos: list[str],
        access: Literal["read", "write", "admin"],
        ttl_seconds: int,
        agent: str | None = None,
        ref_prefixes: list[str] | None = None,
        view: str | None = None,
        no_create: bool | None = None,
        checks: list[str] | None = None,
    ) -> str:
        """Return a token with a random id."""
        if not repos or access not in ("read", "write", "admin") or ttl_seconds <= 0:
            raise ValueError("a token needs repositories, a level of access and a lifetime")
        if ref_prefixes is not None and not ref_prefixes:
            raise ValueError("the list of ref prefixes is empty: leave it out for no limit, or give read access")
        now = int(time.time())
        claims = dict(jti=secrets.token_hex(16), sub=subject, iat=now, exp=now + ttl_seconds, repos=repos)
        scope = dict(
            access=access, agent=agent, ref_prefixes=ref_prefixes, view=view, no_create=no_create, checks=checks
        )
        given = {name: value for name, value in scope.items() if value is not None}
        token = jwt.encode({**self._claims, **claims, **given}, self._key, self._algorithm, self._headers)
        if len(token) > MAX_TOKEN_BYTES:
            raise ValueError(f"the token would be longer than {MAX_TOKEN_BYTES} bytes")
        return token
