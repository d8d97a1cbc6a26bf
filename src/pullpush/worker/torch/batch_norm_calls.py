"""Redirects the `batch_norm` calls of a model's layers in training mode, whatever else their `forward` does."""

import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.modules import module as modules
from torch.nn.modules.batchnorm import _BatchNorm

from pullpush.errors import ConfigError
from pullpush.worker.torch.instances import find_instances

Handler = Callable[[Tensor, Tensor | None, Tensor | None, bool], Tensor]
"""Computes a layer's output from the input, the gain, the bias, and whether the call's `momentum` is other than 0."""

REDIRECTION_ADVICE = (
    "so it cannot use the fleet's statistics; use the original module, torch.jit.script or torch.compile, or set "
    'algorithm.batch_norm = "local"'
)
_ALIAS_ATTRIBUTE = "_running_mean_alias"
_FUNCTION_ARGUMENTS = "input", "running_mean", "running_var", "weight", "bias", "training", "momentum"
# Positions among the arguments of aten::batch_norm
_MEAN_ARGUMENT = 3
_MODE_ARGUMENT = 5
_EXPORTED_OPERATORS = torch.ops.aten.batch_norm.default, torch.ops.aten._native_batch_norm_legit_functional.default
_CALL_PATTERN = "graph({1}):\n  %output = {0}::batch_norm({1})\n  return (%output)"
_CALL_ARGUMENTS = "%input, %weight, %bias, %mean, %variance, %training, %momentum, %eps, %cudnn"

_GLOBAL_HOOKS = (
    modules._global_forward_pre_hooks,
    modules._global_forward_hooks,
    modules._global_backward_pre_hooks,
    modules._global_backward_hooks,
)

_ONE = torch.ones((), dtype=torch.int64, device="cpu")
"""Adding a Python number would convert it to a tensor in each call."""

_operator_lock = threading.Lock()
_script_handlers: dict[Tensor, Handler] = {}
"""The handlers by running mean, which is all that identifies a layer in a TorchScript call."""


def check_redirectable(model: nn.Module) -> None:
    """Raises ConfigError if a traced or exported graph has BatchNorm in training mode as a constant."""
    for name, module in model.named_modules():
        modes = _list_scripted_modes(module)
        if isinstance(module, torch.fx.GraphModule):
            calls = [node.args for node in module.graph.nodes if node.target in _EXPORTED_OPERATORS]
            modes = [call[_MODE_ARGUMENT] is True for call in calls if call[_MEAN_ARGUMENT] is not None]
            modes += [_is_training_call(node) for node in module.graph.nodes if node.target is nn.functional.batch_norm]
        if any(modes):
            raise ConfigError(
                f"module {name or type(model).__name__!r} was traced or exported with BatchNorm in training mode, "
                f"{REDIRECTION_ADVICE}"
            )


def _is_training_call(node: torch.fx.Node) -> bool:
    call = dict(zip(_FUNCTION_ARGUMENTS, node.args, strict=False)) | node.kwargs
    return call.get("training") is True and call["running_mean"] is not None


def is_batch_norm(module: nn.Module) -> bool:
    """Returns whether `module` is a BatchNorm layer that tracks statistics."""
    if isinstance(module, _BatchNorm):
        return module.track_running_stats and module.running_mean is not None
    # TorchScript replaces a layer's class.
    return "running_mean" in dict(module.named_buffers(recurse=False)) and None in _list_scripted_modes(module)


def has_own_statistics(module: nn.Module) -> bool:
    """Returns whether a redirected subclass has computed with its running mean itself, as masked BatchNorm does."""
    alias = getattr(module, _ALIAS_ATTRIBUTE, None)  # Older releases of torch cannot compile `vars`.
    return alias is not None and alias.has_other_use and type(module).forward is not _BatchNorm.forward


@contextmanager
def redirect_calls(model: nn.Module, handlers: Mapping[nn.Module, Handler]) -> Iterator[None]:
    """Makes each layer call its handler in training mode. Copies and pickles of the model are not affected."""
    with ExitStack() as stack:
        stack.callback(_replace_registered_aliases, model)
        mean_ids = set()
        for layer, handler in handlers.items():
            mean = dict(layer.named_buffers(recurse=False))["running_mean"]
            mean_ids.add(id(mean))
            _script_handlers[mean] = handler
            stack.callback(_script_handlers.pop, mean, None)
            if not isinstance(layer, torch.jit.ScriptModule):
                alias = vars(layer)[_ALIAS_ATTRIBUTE] = mean.as_subclass(_RunningMean)
                alias.handler, alias.buffer = handler, mean
                stack.callback(vars(layer).pop, _ALIAS_ATTRIBUTE)
                original: type = type(layer)
                stack.callback(setattr, layer, "__class__", original)
                layer.__class__ = _create_redirected_class(original)
        # The loop may call `torch.jit.script(model)`, which shares the model's buffers but is not a part of it.
        for module in {*model.modules(), *_find_script_modules()}:
            if isinstance(module, torch.jit.ScriptModule) and not mean_ids.isdisjoint(map(id, module.buffers())):
                for name in module._c._method_names():
                    if not name.startswith("__"):
                        stack.callback(vars(module).pop, name)
                        vars(module)[name] = partial(_call_script_method, module, name, {})
        yield


def _replace_registered_aliases(model: nn.Module) -> None:
    """Restores the buffers of layers from `convert_sync_batchnorm`, whose aliases would keep calling the handler."""
    for module in model.modules():
        if isinstance(module, _BatchNorm) and isinstance(alias := module._buffers.get("running_mean"), _RunningMean):
            module._buffers["running_mean"] = alias.buffer


def _find_script_modules() -> list[nn.Module]:
    modules = find_instances(torch.jit.ScriptModule)
    return [module for module in modules if vars(module).get("_initializing") is False]


class _RunningMean(Tensor):
    """Aliases a layer's running mean, and thereby receives the `batch_norm` call that it is passed to."""

    handler: Handler
    buffer: Tensor
    has_other_use = False

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        keywords = keywords or {}
        if function is nn.functional.batch_norm:
            call = dict(zip(_FUNCTION_ARGUMENTS, arguments))  # noqa: B905 (older releases compile any `strict` as True)
            call.update(keywords)
            if call.get("training"):
                is_measured = call.get("momentum") != 0
                return call["running_mean"].handler(call["input"], call.get("weight"), call.get("bias"), is_measured)
        elif not torch.compiler.is_compiling() and function not in (Tensor.__getitem__, Tensor.narrow):
            for argument in arguments:
                if isinstance(argument, cls):
                    argument.has_other_use = True
        with torch._C.DisableTorchFunctionSubclass():
            return function(*arguments, **keywords)


def _call_layer(layer: Any, *arguments: Any, **keywords: Any) -> Any:
    """Calls the handler directly if no hook or tracer is active, which saves a third of a layer's host time."""
    if torch.compiler.is_compiling() or len(arguments) != 1 or keywords or type(arguments[0]) is not Tensor:
        return layer._call_impl(*arguments, **keywords)
    has_hooks = layer._forward_pre_hooks or layer._forward_hooks or layer._backward_pre_hooks or layer._backward_hooks
    is_intercepted = has_hooks or any(_GLOBAL_HOOKS) or "forward" in vars(layer) or torch._C._get_tracing_state()
    if is_intercepted or not (layer.training and layer.track_running_stats):
        return layer._call_impl(*arguments)
    layer._check_input_dim(*arguments)
    if (batch_count := layer._buffers.get("num_batches_tracked")) is not None:
        batch_count.add_(_ONE)
    parameters = layer._parameters  # `Module.__getattr__` takes ten times as long.
    is_registered = "weight" in parameters and "bias" in parameters
    gain, bias = (parameters["weight"], parameters["bias"]) if is_registered else (layer.weight, layer.bias)
    return vars(layer)[_ALIAS_ATTRIBUTE].handler(arguments[0], gain, bias, layer.momentum != 0)


@cache
def _create_redirected_class(original: type[nn.Module]) -> type[nn.Module]:
    """Returns a subclass of `original` whose `running_mean` is the alias. Unlike a hook, it affects compiled models.

    It keeps a subclass's `forward`. All layers of a class share it, so that separately compiled blocks still share one
    graph.
    """

    def get_running_mean(self: nn.Module) -> Tensor | None:
        alias, mean = getattr(self, _ALIAS_ATTRIBUTE), self._buffers["running_mean"]
        has_assigned_buffer = has_own_statistics(self) and alias.buffer is not mean
        return alias if self.training and not has_assigned_buffer else mean

    def reduce(self: nn.Module, protocol: int) -> tuple[Any, ...]:
        state = {name: value for name, value in self.__getstate__().items() if name != _ALIAS_ATTRIBUTE}
        return object.__new__, (original,), state

    members = {
        "running_mean": property(get_running_mean),
        "__reduce_ex__": reduce,
        "__module__": original.__module__,
        "__jit_unused_properties__": ["running_mean"],
    }
    if original.forward is _BatchNorm.forward and not (hasattr(original, "weight") or hasattr(original, "bias")):
        # `Module.__call__` prefers this member; compilers do not read it.
        members["_compiled_call_impl"] = _call_layer
    return type(original.__name__, (original,), members)


def _list_scripted_modes(module: nn.Module) -> list[bool | None]:
    """Returns the training mode of each BatchNorm call with statistics in a TorchScript module; None if it varies."""
    if not isinstance(module, torch.jit.ScriptModule) or not module._c._has_method("forward"):
        return []
    graph: Any = module._c._get_method("forward").inlined_graph  # Its nodes are valid only while it is referenced.
    calls = [list(node.inputs()) for node in graph.findAllNodes("aten::batch_norm")]
    return [call[_MODE_ARGUMENT].toIValue() for call in calls if call[_MEAN_ARGUMENT].type().kind() != "NoneType"]


def _normalize_in_script(
    inputs: Tensor, gain: Tensor | None, bias: Tensor | None, mean: Tensor | None, variance: Tensor | None, *rest: Any
) -> Tensor:
    is_training, momentum = rest[:2]
    if is_training and mean in _script_handlers:
        return _script_handlers[mean](inputs, gain, bias, momentum != 0)
    return torch.batch_norm(inputs, gain, bias, mean, variance, *rest)


@cache
def _define_operator() -> torch.library.Library:
    library = torch.library.Library("pullpush", "DEF")
    library.define(str(torch.ops.aten.batch_norm.default._schema).removeprefix("aten::"))
    library.impl("batch_norm", _normalize_in_script, "CompositeImplicitAutograd")
    return library


def _call_script_method(module: Any, name: str, functions: dict[str, Any], *arguments: Any, **keywords: Any) -> Any:
    """Runs a copy of the method's graph that calls `_normalize_in_script`, since TorchScript cannot be hooked."""
    method = module._c._get_method(name)
    if name not in functions:
        with _operator_lock:  # `cache` alone would let two threads define the operator.
            _define_operator()
        graph = method.inlined_graph
        patterns = (_CALL_PATTERN.format(namespace, _CALL_ARGUMENTS) for namespace in ("aten", "pullpush"))
        rewrite_graph: Any = torch._C._jit_pass_custom_pattern_based_rewrite_graph  # Its type stub is wrong.
        rewrite_graph(*patterns, graph)
        functions[name] = torch._C._create_function_from_graph(name, graph)
    # The copy has neither the names nor the defaults of the arguments.
    rest = [keywords.get(entry.name, entry.default_value) for entry in method.schema.arguments[1 + len(arguments) :]]
    return functions[name](module._c, *arguments, *rest)
