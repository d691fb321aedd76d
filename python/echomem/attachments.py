"""Small files that travel in a claim, such as a crash's input. docs/reference/api.md defines their form."""

import base64
import hashlib
import os
import re
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, unquote

from .errors import EchomemError
from .models import Evidence

MAX_ATTACHMENT = 6000
_MAX_URI = 8192
_START = "data:application/octet-stream;name="
_BEFORE_BYTES = ";base64,"


class BadAttachment(EchomemError):
    """Some attachments did not match their hashes. `paths` has the others, which were written."""

    paths: list[Path]


def attach(path: str | os.PathLike[str], data: bytes | None = None) -> Evidence:
    """Turn a file of up to 6,000 bytes into evidence. With `data`, the path only gives the name."""
    name = Path(path).name
    if data is None:
        with Path(path).open("rb") as file:
            data = file.read(MAX_ATTACHMENT + 1)
    if len(data) > MAX_ATTACHMENT:
        raise ValueError(
            f"{name} is larger than the limit of 6,000 bytes; "
            "store it where other agents can read it, and give its URI as evidence"
        )
    end = _BEFORE_BYTES + base64.b64encode(data).decode()
    while len(uri := _START + quote(os.fsencode(name), safe="") + end) > _MAX_URI:
        name = name[1:]
    return Evidence(uri, hashlib.sha256(data).hexdigest())


def is_attachment(evidence: Evidence) -> bool:
    """Say whether it is an attached file, with its bytes or as a list shows it."""
    return bool(evidence.sha256 and evidence.uri and evidence.uri.startswith(_START))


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


def unpack(evidence: Evidence) -> Attachment | None:
    """Read an attachment, unless its bytes do not match its hash."""
    name, _, encoded = (evidence.uri or "").removeprefix(_START).partition(_BEFORE_BYTES)
    try:
        data = base64.b64decode(encoded)
    except ValueError:
        return None
    sha256 = hashlib.sha256(data).hexdigest()
    return Attachment(unquote(name), sha256, data) if sha256 == evidence.sha256 else None
