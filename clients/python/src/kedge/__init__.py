"""A client for Kedge's JSON API. Start with Client."""

from . import types
from ._client import Client
from ._error import KedgeError
from ._signer import Signer
from ._webhook import SignatureError, verify_webhook

__all__ = ["Client", "KedgeError", "SignatureError", "Signer", "types", "verify_webhook"]
