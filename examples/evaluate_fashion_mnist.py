"""Follows a run of fashion_mnist.py and records the test accuracy of its commits, for `status` and the promotion gate.

python examples/evaluate_fashion_mnist.py DATA_DIRECTORY [RUN]
"""

import argparse
from pathlib import Path

from fashion_mnist import create_dataset, create_model, load_split
from torch.utils.data import DataLoader

import pullpush

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("data_directory", type=Path)
parser.add_argument("run", nargs="?", help="a cluster file, an output directory or an archive; not with --evaluator")
arguments = parser.parse_args()

loader = DataLoader(create_dataset(*load_split(arguments.data_directory, "t10k")), batch_size=500)
for evaluation in pullpush.evaluate_commits(create_model(), loader, arguments.run):
    print(f"round {evaluation.round}: {evaluation.accuracy:.2%}", flush=True)
