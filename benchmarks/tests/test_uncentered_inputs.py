from benchmarks.uncentered_inputs import draw_case, measure_accuracies


def test_adam_on_many_uncentered_features_ends_no_worse_than_with_plain_batch_norm(tmp_path):
    """WRONG-32. `batch_norm = "local"` ends this case at 77%."""
    assert measure_accuracies(draw_case(5), "fleet", tmp_path)[-1] > 77 - 2
