import hmac
import json
import re
import time

from . import types

SIGNATURE = re.compile(r"t=([0-9]{1,15}),v1=([0-9a-f]{64})")


class SignatureError(ValueError):
    """A post is not from the hook, or is too old."""


def verify_webhook(
    secret: str, signature: str | None, body: bytes, *, tolerance_seconds: float = 300
) -> types.Delivery:
    """Return a post's content, given its Kedge-Signature header and its body as it arrived."""
    if not secret:
        raise ValueError("the hook's secret is empty")
    parts = SIGNATURE.fullmatch(signature or "")
    if not parts:
        raise SignatureError("the Kedge-Signature header is missing or malformed")
    expected = hmac.digest(secret.encode(), parts[1].encode() + b"." + body, "sha256")
    if not hmac.compare_digest(expected, bytes.fromhex(parts[2])):
        raise SignatureError("the signature is not that of this body and secret")
    if abs(time.time() - int(parts[1])) > tolerance_seconds:
        raise SignatureError(f"the post was not signed within {tolerance_seconds} s of now")
    delivery: types.Delivery = json.loads(body)
    return delivery
