"""Writes a model's files, and reads each back to compare it with its source.

This machine may be faulty too. So each digest for the certificate is taken from the very bytes
that were compared, and the source is read a second time for that comparison.
"""

import hashlib
import json
from collections.abc import Iterator
from pathlib import Path

import safetensors.torch
import torch
import xxhash
from torch import Tensor

from replayaudit.record.files import copy_file
from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.checkpoint.saved_names import bare
from replayaudit.torch.delivery.sources import ADAPTER, AS_SAVED, Model, UnknownLayoutError, Weights

#: Tensors go into one file until it is this large. About three times as much is in memory.
FILE_BYTES = 4 << 30
_READ_BYTES, _MOST_HEADER_BYTES = 1 << 20, 100_000_000


def write(model: Model, out: Path) -> dict[str, str]:
    """Returns each file's SHA-256. Raises ValueError if one is not as certified."""
    if not (model.weights or model.copies):
        raise UnknownLayoutError("no weights were found in it")
    renames, copies = model.format != AS_SAVED, model.copies.items()
    digests = {name: _copy(*each, _place(out, name), renames) for name, each in copies}
    texts, stem = dict(model.texts), "adapter_model" if model.format == ADAPTER else "model"
    parts, size_bytes = list[tuple[Path, list[str], str]](), 0
    for tensors in _in_parts(model.weights, whole=model.format == ADAPTER):
        file, names = out / f"{stem}-{len(parts)}.part", [*tensors]
        size_bytes += sum(each.nbytes for each in tensors.values())
        # `save_file` would let only this user read it.
        file.write_bytes(safetensors.torch.save(tensors, {"format": "pt"}))
        tensors.clear()
        parts.append((file, names, _compare(file, {name: model.weights[name] for name in names})))
    places = dict[str, str]()
    for number, (file, names, digest) in enumerate(parts, 1):
        name = stem + f"-{number:05}-of-{len(parts):05}" * (len(parts) > 1) + ".safetensors"
        file.rename(out / name)
        digests[name] = digest
        places |= dict.fromkeys(names, name)
    if len(parts) > 1:
        index = {"metadata": {"total_size": size_bytes}, "weight_map": places}
        texts[f"{stem}.safetensors.index.json"] = json.dumps(index, indent=2)
    for name, text in texts.items():
        _place(out, name).write_bytes(text.encode())
        digests[name] = hashlib.sha256(text.encode()).hexdigest()
    return digests


def _place(out: Path, name: str) -> Path:
    if not (path := out / name).resolve().is_relative_to(out.resolve()):
        raise ValueError(f"the file {name!r} lies outside the checkpoint")
    path.parent.mkdir(parents=True, exist_ok=True)
    return path


def _copy(source: Path, certified: str, path: Path, renames: bool) -> str:
    """With `renames`, the copy's tensors get the bare model's names."""
    copy_file(source, path)
    start, names = _names_in(path) if renames else (b"", b"")
    own = xxhash.xxh3_128(start + names)
    public = hashlib.sha256(wanted := start + bare(names.decode()).encode().ljust(len(names)))
    if wanted != start + names:
        with open(path, "r+b") as file:
            file.write(wanted)
    with open(path, "rb") as file:
        if file.read(len(wanted)) != wanted:
            raise ValueError(f"{path.name} was not written as certified; try on another machine")
        while data := file.read(_READ_BYTES):
            own.update(data)
            public.update(data)
    if own.hexdigest() != (certified or ownership.digest_of(source)):
        raise ValueError(f"the copy of {source} is not the file that was certified")
    return public.hexdigest()


def _names_in(path: Path) -> tuple[bytes, bytes]:
    """What comes before the JSON that names a file's tensors, and that. Spaces may follow it."""
    if path.name.endswith(".safetensors.index.json"):
        return b"", path.read_bytes()
    with open(path, "rb") as file:
        length = file.read(8 * (path.suffix == ".safetensors"))
        return length, file.read(min(int.from_bytes(length, "little"), _MOST_HEADER_BYTES))


def _in_parts(weights: Weights, whole: bool) -> Iterator[dict[str, Tensor]]:
    part, size_bytes = dict[str, Tensor](), 0
    for name, read in weights.items():
        part[name] = read().contiguous()
        if (size_bytes := size_bytes + part[name].nbytes) >= FILE_BYTES and not whole:
            yield part
            part, size_bytes = {}, 0
    if part:
        yield part


def _compare(file: Path, weights: Weights) -> str:
    found = safetensors.torch.load(data := file.read_bytes())
    for name, read in weights.items():
        if name not in found or not _has_same_bits(found[name], read()):
            raise ValueError(f"{name} was not written as certified; try on another machine")
    return hashlib.sha256(data).hexdigest()


def _has_same_bits(one: Tensor, other: Tensor) -> bool:
    if (one.dtype, one.shape) != (other.dtype, other.shape):
        return False
    return not one.numel() or torch.equal(
        *(each.contiguous().view(-1).view(torch.uint8) for each in (one, other))
    )
