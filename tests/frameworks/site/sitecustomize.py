"""Lets `timm.scheduler` be imported without torchvision, by skipping the `__init__` of the package `timm`."""

import importlib.util
import sys

if not importlib.util.find_spec("torchvision") and (timm_spec := importlib.util.find_spec("timm")):
    sys.modules.setdefault("timm", importlib.util.module_from_spec(timm_spec))
