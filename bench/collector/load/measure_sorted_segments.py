"""Time the searches of measure_long_search.py on a rewrite of its batches into sorted segments."""

import argparse
import statistics

from collectors import BUILD_DIRECTORY, measure_command
from stored_history import SEARCH_NAMES, add_history_options, evict_cached_pages, open_history

PROGRAM = BUILD_DIRECTORY / "sorted_segments"
WARM_REPEATS = 3
BYTES_COLUMN = 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_history_options(parser)
    history = open_history(parser.parse_args())
    directory = history.collectors.directory / "segments"
    if not directory.exists():
        directory.mkdir()
        source = history.collectors.get_data_directory(0)
        rewrite = measure_command([PROGRAM, "write", directory, source])
        flow_count = history.epoch_count * history.router_count * history.record_count
        print(f"rewrite: {rewrite.cpu_seconds:.0f} CPU s")
        for path in directory.iterdir():
            print(f"{path.name}: {path.stat().st_size / flow_count:.2f} bytes per flow")

    def measure_search(segment_count: int, name: str, prefix: str) -> tuple[float, int]:
        """Return the milliseconds and the KiB read."""
        result = measure_command([PROGRAM, "search", directory, segment_count, prefix])
        header, *rows = result.output.splitlines()
        history.check_answer(name, [int(row.split(",")[BYTES_COLUMN]) for row in rows])
        microseconds, read_bytes = map(int, header.split())
        return microseconds / 1e3, read_bytes >> 10

    for count in (1, 2):
        for search in zip(SEARCH_NAMES, history.addresses):
            evict_cached_pages(directory)
            cold_ms, read_kib = measure_search(count, *search)
            warm = statistics.median(measure_search(count, *search)[0] for _ in range(WARM_REPEATS))
            print(f"{count} {search[0]}: cold {cold_ms:.1f} ms {read_kib} KiB, warm {warm:.1f} ms")


if __name__ == "__main__":
    main()
