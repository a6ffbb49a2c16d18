"""Asks `from_pretrained` whether it finds every weight, since it draws missing ones at random."""

import importlib
import json
from pathlib import Path

from replayaudit.torch.delivery.sources import UnknownLayoutError


def try_to_load(folder: Path) -> list[str]:
    """Returns remarks, or raises UnknownLayoutError. It loads no values, and runs no saved code."""
    try:
        [name] = json.loads((folder / "config.json").read_text())["architectures"]
        _, report = getattr(importlib.import_module("transformers"), name).from_pretrained(
            folder,
            device_map="meta",
            attn_implementation="eager",
            use_kernels=False,
            local_files_only=True,
            ignore_mismatched_sizes=True,
            output_loading_info=True,
        )
    except Exception as error:  # The class may be the script's own, or need a GPU.
        return [f"from_pretrained could not be tried here, so heed its warnings: {error!r:.200}"]
    if lacking := [*report["missing_keys"], *(each[0] for each in report["mismatched_keys"])]:
        raise UnknownLayoutError(
            f"{name}.from_pretrained would draw {min(lacking)} at random, since the script's model "
            "is not the one that its config describes"
        )
    unused = sorted(report["unexpected_keys"])
    return [f"{name}.from_pretrained leaves out {each} and perhaps more." for each in unused[:1]]
