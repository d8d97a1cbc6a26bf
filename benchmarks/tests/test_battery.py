from benchmarks.battery import select_worst_rows


def test_worst_row_of_each_attack_is_selected_by_its_mean_over_the_seeds():
    rows = {f"{name} {strength}": {"attack": name, "strength": strength} for name in "abc" for strength in (1, 2)}
    rows["no attack"] = {}
    accuracies = [(80, 90), (84, 84), (70, 70), (71, 71), (89, 89), (88, 88), (0, 0)]
    results = [
        {"options": options | {"seed": seed}, "accuracy": accuracy}
        for options, by_seed in zip(rows.values(), accuracies, strict=True)
        for seed, accuracy in enumerate(by_seed)
    ]
    assert list(select_worst_rows(rows, results, [0, 1], 2)) == ["b 1", "a 2"]
