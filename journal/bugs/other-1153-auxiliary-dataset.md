# OTHER-1153: a wrapper with an auxiliary dataset was refused

**Found by** a test of the fix of [WRONG-1063](wrong-1063-hidden-class-names.md), before a release. A wrapper held a second `ImageFolder` of backgrounds, and its names contradicted the first's.

**Cause.** All datasets of any wrapper counted as parts of a concatenation.

**Fix.** Only torch's concatenations refuse. Another wrapper with contradicting names declares none, as every such wrapper did before, and is compared only with `class_names`.

**Test.** `tests/pytorch/test_class_names.py::test_auxiliary_dataset_with_other_names_is_not_refused`.
