"""Reads from the autograd graph which channels a layer computed: see journal/bugs/wrong-78-registration-order.md."""

import contextlib
import re
from typing import Any

import torch
from torch import Tensor

_LAYER_NODE = re.compile(
    r"(Addmm|Mm|Bmm|Convolution|(Leaky)?Relu|Gelu|Silu|Mish|Elu|Celu|Hardswish|Hardtanh|Softplus|PreluKernel)Backward"
)


@torch.compiler.allow_in_graph  # type: ignore[untyped-decorator]
def find_hidden_channels(inputs: Tensor) -> Tensor:
    """Returns a mask of the channels that come from a matrix product, a convolution or an activation.

    The others are data or embeddings. The result does not depend on the batch's values, so all workers agree on it,
    and a compiler traces it as a constant.
    """
    return torch.tensor(_find_channels(inputs.grad_fn, int(inputs.shape[1])), device=inputs.device)


def _find_channels(root: Any, channel_count: int) -> list[bool]:
    masks = [[False] * channel_count]
    nodes = [root]
    for node in filter(None, nodes):
        sources = [source for source, _ in node.next_functions]
        if _LAYER_NODE.match(node.name()):
            return [True] * channel_count
        if not node.name().startswith(("CatBackward", "StackBackward")):
            nodes.extend(source for source in sources if source not in nodes)
        elif widths := _get_part_widths(node, channel_count):
            masks.append([flag for part in map(_find_channels, sources, widths) for flag in part])
        else:
            masks.append([all(_find_channels(source, 1)[0] for source in sources)] * channel_count)
    return [any(flags) for flags in zip(*masks, strict=True)]


def _get_part_widths(node: Any, channel_count: int) -> list[int] | None:
    """Returns the channel count of each part that `node` has joined; None unless it joined them along the channels."""
    with contextlib.suppress(RuntimeError, IndexError, ValueError):
        parts = node(torch.empty(1, channel_count, device="cpu"))
        widths = [int(part.numel()) for part in (parts if isinstance(parts, tuple) else [parts])]
        if sum(widths) == channel_count:
            return widths
    return None
