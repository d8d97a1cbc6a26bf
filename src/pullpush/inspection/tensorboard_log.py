"""Writes the training metrics of each commit for TensorBoard."""

from pathlib import Path

from tensorboard.summary import Writer

from pullpush.protocol.records import Record


class TensorBoardLog:
    """One event file. The step of a value is its round."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._writer = Writer(str(directory.absolute()))

    def write_record(self, record: Record) -> None:
        """Appends the values of one training round."""
        values = {"run/contributors": len(record.contributors), "run/spread": record.commit.spread}
        for name, summary in record.metrics.items():
            values[f"training/{name}"] = summary.median
            values |= {f"site-{site}/{name}": value for site, value in summary.site_medians.items()}
        for tag, value in values.items() if record.round else ():
            self._writer.add_scalar(tag, value, record.round, wall_time=record.committed_at)
        self._writer.flush()

    def close(self) -> None:
        """Closes the event file."""
        self._writer.close()
