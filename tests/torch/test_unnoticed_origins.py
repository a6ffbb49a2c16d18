"""Open bugs: state that a proof takes on trust."""

import pytest

from replayaudit.torch.checkpoint import loaders, weights
from tests.support.ranks import on_ranks


def sources_of_a_model_and_its_copy(_rank, _coordinator, root):
    from transformers import GPT2Config, GPT2Model

    loaders.follow()
    config = GPT2Config(n_layer=1, n_embd=8, n_head=1, vocab_size=8)
    GPT2Model(config).save_pretrained(root)
    loaded, copy = GPT2Model.from_pretrained(root), GPT2Model(config)
    copy.load_state_dict(loaded.state_dict())
    return [set(weights.sources_of(each.modules())) for each in (loaded, copy)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its modules know their source")
def test_a_loaded_models_state_dict_keeps_its_origin(tmp_path):
    [(loaded, copy)] = on_ranks(1, sources_of_a_model_and_its_copy, tmp_path)
    if not loaded:
        pytest.fail("not even the loaded model has an origin")
    assert copy == loaded
