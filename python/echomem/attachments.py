"""Files that are attached to a claim, such as a crash's input. docs/reference/api.md defines their form."""

import base64
import hashlib
import os
import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, unquote

from .errors import EchomemError
from .models import Evidence

MAX_ATTACHMENT = 6000
MAX_ARTIFACT = 32 << 20
_MAX_URI = 8192
_START = "data:application/octet-stream;name="
_BEFORE_BYTES = ";base64,"
_STORED_START = "artifact:"
_BEFORE_SIZE = ";size="
_OTHERWISE = "store it where other agents can read it, and give its URI as evidence"


class BadAttachment(EchomemError):
    """Some attachments were missing or altered. `paths` has the others, which were written."""

    paths: list[Path]


def attach(path: str | os.PathLike[str], data: bytes | None = None) -> Evidence:
    """Turn a file of up to 6,000 bytes into evidence. With `data`, the path only gives the name."""
    return attach_with(path, data, None)


def attach_with(
    path: str | os.PathLike[str], data: bytes | None, keep: Callable[[str, bytes], object] | None
) -> Evidence:
    """Hand a larger file's hash and bytes to `keep`, which must put it in the lab's store."""
    name = Path(path).name
    if data is None:
        with Path(path).open("rb") as file:
            data = file.read(MAX_ARTIFACT + 1)
    sha256 = hashlib.sha256(data).hexdigest()
    if len(data) <= MAX_ATTACHMENT:
        start, end = _START, _BEFORE_BYTES + base64.b64encode(data).decode()
    elif len(data) > MAX_ARTIFACT:
        raise ValueError(f"{name} is larger than the limit of 32 MiB; {_OTHERWISE}")
    elif keep is None:
        raise ValueError(
            f"{name} is larger than the limit of 6,000 bytes; use Client.attach, or {_OTHERWISE}"
        )
    else:
        keep(sha256, data)
        start, end = _STORED_START, f"{_BEFORE_SIZE}{len(data)}"
    while len(uri := start + quote(os.fsencode(name), safe="") + end) > _MAX_URI:
        name = name[1:]
    return Evidence(uri, sha256)


def is_attachment(evidence: Evidence) -> bool:
    """Say whether it is an attached file: with its bytes, as a list shows it, or in the lab's store."""
    return bool(evidence.sha256 and evidence.uri and evidence.uri.startswith((_START, _STORED_START)))


@dataclass(frozen=True, slots=True)
class Attachment:
    """A file whose hash has been checked. Its name is the sender's text."""

    name: str
    sha256: str
    data: bytes

    def save(self, folder: Path) -> Path:
        """Write it under a safe form of its name. Where another file has that, the hash goes before it."""
        folder.mkdir(parents=True, exist_ok=True)
        safe = re.sub(r"[^\w.-]", "_", re.split(r"[/\\]", self.name)[-1])
        safe = safe.encode()[-128:].decode(errors="ignore").lstrip(".-") or "attachment"
        for name in (safe, f"{self.sha256[:12]}-{safe}", f"{self.sha256}-{safe}"):
            if self._put(folder / name):
                return folder / name
        raise FileExistsError(folder / safe)

    def _put(self, path: Path) -> bool:
        try:
            file = path.open("xb")
        except FileExistsError:
            alike = not path.is_symlink() and path.is_file() and path.stat().st_size == len(self.data)
            return alike and path.read_bytes() == self.data
        try:
            with file:
                file.write(self.data)
        except OSError:
            path.unlink()  # a part would pass for the input
            raise
        return True


def unpack(evidence: Evidence, read: Callable[[str], bytes]) -> Attachment | None:
    """Read an attachment, unless its bytes do not match its hash. `read` gets a file from the lab's store."""
    uri = evidence.uri or ""
    if uri.startswith(_STORED_START):
        name, data = uri.removeprefix(_STORED_START).partition(_BEFORE_SIZE)[0], read(evidence.sha256 or "")
    else:
        name, _, encoded = uri.removeprefix(_START).partition(_BEFORE_BYTES)
        try:
            data = base64.b64decode(encoded)
        except ValueError:
            return None
    sha256 = hashlib.sha256(data).hexdigest()
    return Attachment(unquote(name), sha256, data) if sha256 == evidence.sha256 else None
