"""What an import of the library changes in PyTorch. See journal/what-an-import-replaces.md."""

import re
import subprocess
import sys

#: Prints each function or method of PyTorch's that an import replaces.
REPLACED = """
import importlib, sys
import torch, torch._dynamo, torch.distributed.checkpoint, torch.distributed.fsdp

def functions():
    spaces = {name: each for name, each in sys.modules.items() if name.split(".")[0] == "torch"}
    for module in list(spaces.values()):
        kinds = (each for each in vars(module).values() if issubclass(type(each), type))
        spaces |= {f"{each.__module__}.{each.__name__}": each for each in kinds}
    return {f"{name}.{k}": v for name, each in spaces.items() for k, v in vars(each).items()}

for module in "replayaudit", "replayaudit.torch":
    before = functions()
    importlib.import_module(module)
    after = functions()
    for name, value in before.items():
        if name.startswith("torch.") and callable(value) and after.get(name) is not value:
            print(module, name)
"""
#: Each sees what happens before an audit can begin: a load of weights, or a set-up's collective.
NEEDED = (
    r"replayaudit.torch .*(torch.(load|save)|\.Module.(load_)?state_dict|\.ProcessGroup.\w+"
    r"|\.checkpoint.state_dict_(sav|load)er._(save|load)_state_dict)"
)


def test_an_import_replaces_only_what_follows_weights_and_the_set_ups_collectives():
    replaced = subprocess.check_output([sys.executable, "-c", REPLACED], text=True).splitlines()
    assert "replayaudit.torch torch.load" in replaced
    assert [each for each in replaced if not re.fullmatch(NEEDED, each)] == []
