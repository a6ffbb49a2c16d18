"""kernels/tensors.c must say what PyTorch's own attributes do, and leave a tensor as it was."""

import itertools
import sys

import pytest
import torch

from replayaudit.torch import internals
from replayaudit.torch.kernels.fingerprint import address_of
from replayaudit.torch.kernels.tensors import (
    OFFSET_BYTES,
    form_of,
    host_spans,
    place_of,
    span_as_stored,
    span_of,
)

READERS = form_of, place_of, span_of, span_as_stored


def views():
    for dtype in torch.float32, torch.int32, torch.bfloat16, torch.complex128, torch.float8_e5m2:
        row = torch.zeros(64, dtype=dtype)
        yield row[3]
        for shape in (2, 3), (3, 2), (1, 4), (2, 2), (2, 1, 2), (0, 3):
            for strides in itertools.product((0, 1, 2, 3), repeat=len(shape)):
                yield from (row.as_strided(shape, strides, offset) for offset in (0, 5))


def test_places_and_forms_are_equal_just_where_pytorchs_attributes_are():
    rows = [(t, t.storage_offset(), (t.dtype, t.shape, t.stride())) for t in views()]
    for pairs in (
        {(form_of(t), form) for t, _, form in rows},
        {(place_of(t), (offset, form)) for t, offset, form in rows},
        {(place_of(t)[:OFFSET_BYTES], offset) for t, offset, _ in rows},
    ):
        assert len(pairs) == len({a for a, _ in pairs}) == len({b for _, b in pairs}) > 1


def test_a_tensor_has_a_span_only_if_its_elements_fill_it():
    for each in views():
        places = torch.arange(64).as_strided(each.shape, each.stride()).flatten().tolist()
        fills = sorted(places) == list(range(each.numel()))
        assert bool(span_as_stored(each)) == fills
        assert bool(span_of(each)) == bool(host_spans([each])) == each.is_contiguous()
        if fills and each.numel():
            assert span_as_stored(each) == (address_of(each), each.nbytes, True)


def test_subclasses_other_layouts_and_other_devices_are_told_apart():
    class Other(torch.Tensor):
        pass

    plain, weight = torch.ones(2, 2), torch.nn.Parameter(torch.ones(3))
    assert host_spans([plain, weight]) == ((address_of(plain), address_of(weight)), (16, 12))
    for each in plain.as_subclass(Other), plain.to_sparse(), plain.to_mkldnn(), 7:
        assert span_of(each) is span_as_stored(each) is host_spans([plain, each]) is None
    assert span_of(plain.to("meta"))[1:] == (16, False) and not host_spans([plain.to("meta")])
    with pytest.raises(TypeError):
        place_of(plain.untyped_storage())  # It has a `_cdata` too.


def test_a_tensor_without_memory_raises():
    with pytest.raises(RuntimeError):
        torch.vmap(span_of)(torch.ones(2, 2))


def test_reading_keeps_a_tensor_held_and_keeps_no_reference():
    internals.set_copy_on_write(tensor := torch.ones(4))
    before = sys.getrefcount(tensor), sys.getrefcount(torch.Tensor)
    for read in READERS:
        read(tensor)
    host_spans([tensor]), host_spans([tensor, None])
    assert internals.is_copy_on_write(tensor)
    assert (sys.getrefcount(tensor), sys.getrefcount(torch.Tensor)) == before
