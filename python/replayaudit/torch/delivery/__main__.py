"""`replayaudit deliver` runs this, with its order as JSON on standard input.

It writes the model's files into an empty folder, and prints JSON that describes them.
"""

import json
import pickle
import sys
from pathlib import Path

from safetensors import SafetensorError

from replayaudit.torch.checkpoint import ownership
from replayaudit.torch.delivery import loading, sources, writing
from replayaudit.torch.provenance import exports
from replayaudit.torch.provenance.description import Description


def main() -> None:
    order = json.load(sys.stdin)
    path, folder, out = Path(order["checkpoint"]), Path(order["folder"]), Path(order["out"])
    try:
        if order["as_saved"]:
            model = sources.as_saved(path)
        else:
            described = Description.read(folder, order["attempt"])
            model = sources.model_in(path, described, list(map(Path, order["relatives"] or ())))
        files = writing.write(model, out)
        if model.format == sources.HUGGING_FACE:
            model.remarks += loading.try_to_load(out)
        exports.note_delivery(out, folder, manifest := ownership.manifest_of(path))
    except (sources.UnknownLayoutError, pickle.UnpicklingError) as error:
        reason = error if isinstance(error, ValueError) else "it holds objects of the script's own"
        way_on = "Give --as-saved to get the checkpoint's own files with their certificate"
        sys.exit(f"no plain model can be made of {path}: {reason}. {way_on}")
    except (OSError, ValueError, RuntimeError, LookupError, EOFError, SafetensorError) as error:
        sys.exit(f"cannot make a model of {path}: {error}")
    described_by = {"format": model.format, "ungraded": model.ungraded, "remarks": model.remarks}
    print(json.dumps({"files": files, "lineage": manifest["lineage"], **described_by}))


if __name__ == "__main__":
    main()
