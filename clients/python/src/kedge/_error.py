from . import types


class KedgeError(Exception):
    """Why a request failed. After the code "unknown_outcome", a change may have been made, or may yet be."""

    def __init__(self, details: types.Error) -> None:
        super().__init__(details)
        self.status = details["status"]
        self.code = details["code"]
        self.details = details
        """All that the answer said, such as the paths in conflict."""

    def __str__(self) -> str:
        return self.details["message"]

    @property
    def refusal(self) -> "KedgeError":
        """What the server said, if the client made an unknown outcome of it. Otherwise this error."""
        return self.__cause__ if isinstance(self.__cause__, KedgeError) else self


def not_sent(reason: str) -> KedgeError:
    return KedgeError({"status": 400, "code": "invalid", "message": f"the request was not sent: {reason}"})


def unknown_outcome(cause: Exception) -> KedgeError:
    message = f"the change may or may not have been made: {cause}"
    error = KedgeError({"status": 504, "code": "unknown_outcome", "message": message})
    error.__cause__ = cause
    return error


def is_unanswered(error: Exception) -> bool:
    """Whether the request that ended with an error may have applied, or may yet."""
    return not isinstance(error, KedgeError) or error.code == "unknown_outcome"


def is_shut_out(error: Exception) -> bool:
    """Whether an error refuses all that the token asks there, by its end or by a suspension."""
    return isinstance(error, KedgeError) and (error.code == "unauthenticated" or bool(error.details.get("suspended")))


def is_answer(error: Exception, is_doubted: bool) -> bool:
    """Whether an error ends a call. If an earlier attempt had no answer, only the answer to its key does."""
    if not isinstance(error, KedgeError) or error.status == 429:
        return False
    if error.status >= 500:
        return error.code == "damaged" and not is_doubted
    if is_doubted and error.code in ("unauthenticated", "forbidden", "over_limit"):
        return bool(error.details.get("position"))
    return True
