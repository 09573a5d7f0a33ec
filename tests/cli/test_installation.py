import re
import subprocess
from pathlib import Path

from cluster_support import REPOSITORY


def test_installed_units_name_the_installed_programs(tmp_path):
    command = ["cmake", "--install", REPOSITORY / "build", "--prefix", tmp_path]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    units = "".join(path.read_text() for path in tmp_path.glob("lib/systemd/system/*"))
    programs = set(map(Path, re.findall(r"^Exec\w+=[-+]*(\S+/flowstitch\S*)", units, re.MULTILINE)))
    assert programs == set(tmp_path.glob("bin/*")) != set()
