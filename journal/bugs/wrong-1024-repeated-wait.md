# WRONG-1024: repeating `wait --evaluator` turned a rejection into a pass

**Found by** a test of the operator's commands. The second evaluator measured every tenth round, missed a best stretch between two of them, and passed a model of 76%. The file with 96% was deleted.

| Option | Judgment |
|---|---|
| A rejection is final | An evaluator with wrong data could never be corrected. |
| Merge two series whose common rounds agree | That guesses whether the data are the same. |
| The gate requires the earlier peak in a later series | A stored run whose evaluator restarted would have no complete series. |
| Measure the peak's whole window again | Up to 41 more evaluations. |
| **Measure each earlier series' peak and best round, and mark them** | Two more evaluations for each restart. |

**Fix.** A marked peak counts as a reference without a median, since a median has already chosen it. A marked best round can be exported but is no reference, or one lucky evaluation would reject a healthy run. The head is evaluated last, so a complete series has both.

**Test.** `tests/cli/test_promotion_gate.py::test_second_evaluator_measures_the_best_stretch_of_the_first`.
