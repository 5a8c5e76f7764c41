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
    message = f"the change may or may not have been made, by this request or a copy of it: {cause}"
    error = KedgeError({"status": 504, "code": "unknown_outcome", "message": message})
    error.__cause__ = cause
    return error


def is_answer(error: Exception, attempts: int) -> bool:
    """Whether an error is the outcome of all the attempts. One that never reached the key speaks only of its own."""
    if not isinstance(error, KedgeError) or error.status >= 500 or error.status == 429:
        return False
    logged = bool(error.details.get("position"))
    if error.code == "over_limit":
        return logged  # A copy that is still on its way may be what has taken the room.
    if error.code in ("unauthenticated", "forbidden"):
        return logged or attempts <= 1
    return True
