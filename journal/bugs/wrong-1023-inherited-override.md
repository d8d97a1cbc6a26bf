# WRONG-1023: overruling the gate once turned it off for all later nights

**Found by** a test of the operator's commands. The manual said to set `mode = "off"`, `init --template` copied that, and the next night exported a model of 0.7%.

**Fix.** The manual now gives `export --round N`, which applies to one command, so no new option was needed. Operators who follow the earlier manual still edit the file, so a template's "off" is inherited only if the first recorded version of its run had it.
Otherwise that version's mode applies, or "auto" for an archive, which has no versions. `init` prints the result in both cases.

**Limit.** A margin or a floor that was edited for one night is inherited like any other setting.

**Test.** `tests/cli/test_promotion_gate.py::test_template_does_not_inherit_an_override_of_the_gate`.
