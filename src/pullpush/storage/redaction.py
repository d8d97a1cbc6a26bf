"""Removes secrets from commands, URLs and error messages before they are stored or shown."""

import os
import re
from collections.abc import Sequence

REDACTED = "***"

_MIN_SECRET_LENGTH = 6
# "token" but not "tokens" or "tokenizer", which are common in training commands.
_SECRET_NAME = (
    r"[\w.-]*(?:secret|passw(?:or)?d|passphrase|credentials?|webhook|(?:token|key|auth|pass|pwd|jwt)(?![a-z]))[\w.-]*"
)
_SECRET_OPTION = re.compile(rf"-{_SECRET_NAME}", re.IGNORECASE)
_VALUE = r"""(?:"[^"]*"|'[^']*'|[^\s,}]\S*)"""
_PATTERNS = tuple(
    re.compile(pattern, re.IGNORECASE)
    for pattern in (
        r"(://)\S*(?=@)",  # The user and the password of a URL. The password may hold any character.
        r"(://[^\s?#]*[?#])\S+",  # A query, such as a signature.
        r"((?:^|[&=])sig=)[^\s&]+",  # An Azure signature outside a URL.
        r"(\b(?:bearer|authorization: *basic) +)\S+",
        rf"""((?<![\w./-]){_SECRET_NAME}["']?(?:=|: ?(?!/))){_VALUE}""",
        rf"((?<!\S)-{_SECRET_NAME} +)(?!-){_VALUE}",  # An option inside one argument, as after `sh -c`.
        r"()(?<![\w/-])(?:hf_|sk-|gh[pousr]_|github_pat_|xox[abp]-|AKIA|ASIA)(?=[\w-]*(?-i:[A-Z]))[\w-]{16,}",
    )
)


def redact_text(text: str) -> str:
    """Returns `text` without URL credentials, values that have a secret's name, or the secrets of the environment."""
    for name, value in os.environ.items():
        is_secret = re.fullmatch(_SECRET_NAME, name, re.IGNORECASE) and name not in ("PWD", "OLDPWD")
        if is_secret and len(value) >= _MIN_SECRET_LENGTH:
            text = text.replace(value, REDACTED)
    for pattern in _PATTERNS:
        text = pattern.sub(rf"\g<1>{REDACTED}", text)
    return text


def redact_command(command: Sequence[str]) -> list[str]:
    """Like `redact_text` for each argument. Also removes the value of an option that has a secret's name."""
    arguments = []
    for previous, argument in zip(["", *command], command, strict=False):
        name, separator, _ = argument.partition("=")
        if _SECRET_OPTION.fullmatch(previous) and not argument.startswith("--"):
            arguments.append(REDACTED)
        elif separator and re.fullmatch(_SECRET_NAME, name, re.IGNORECASE):
            arguments.append(f"{name}={REDACTED}")
        else:
            arguments.append(redact_text(argument))
    return arguments
