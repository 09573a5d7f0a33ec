"""`flowstitch watch` sends each hit once while its lists change and its files or receivers fail."""

import socket
import ssl
import subprocess
import time
from contextlib import ExitStack

import pytest
from cluster_support import wait_until
from collectors import EPOCH_SECONDS, Collectors
from test_watch_hunts import (
    FILTER,
    find_rare_destinations,
    get_period_options,
    get_start_us,
    list_hit_keys,
    list_keys,
    query_rows,
    upload_past_epoch,
    upload_routers,
)
from watch_process import TIMEOUT_SECONDS, Watch, format_rules, run_webhook

LIST_HUNT = {"name": "servers", "prefix_file": "servers.txt", "prefix_list": "dst_addr"}
PORT_RULES = format_rules("hunt", {"name": "ports", "filter": FILTER})
UNMATCHED_RULES = format_rules("hunt", {"name": "ports", "filter": "ipv4 and ipv6"})


@pytest.fixture(scope="module")
def config_path(tmp_path_factory):
    collectors = Collectors(tmp_path_factory.mktemp("watch"), 4)
    collectors.initialize_deployment()
    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        for log_path in collectors.directory.glob("collector-*.log"):
            wait_until(lambda: "caught up" in log_path.read_text())
        yield collectors.get_config_path()


@pytest.fixture
def watch(config_path, tmp_path):
    return Watch(config_path, tmp_path)


def test_late_records_do_not_repeat_the_hits_of_a_look_back(config_path, watch):
    epoch = upload_past_epoch(config_path, 10)
    first, second, _ = find_rare_destinations(config_path, epoch)
    list_path = watch.directory / "servers.txt"
    list_path.write_text(f"{first}\n")
    marker = {"name": "marker", "max_hits": 1}
    watch.rules_path.write_text(format_rules("hunt", {**LIST_HUNT, "look_back": "1h"}, marker))
    period = {"start_us": get_start_us(epoch)}
    with watch.run_process(*get_period_options(epoch)):
        watch.wait_for_alerts(1, rule="marker", kind="summary", **period)
        list_path.write_text(f"{first}\n{second}\n")
        watch.wait_for_alerts(1, is_look_back=True, **period)
        upload_routers(config_path, epoch, 2)
        [totals] = query_rows(config_path, epoch, "--total")
        watch.wait_for_alerts(1, rule="marker", hit_count=totals["flows"], **period)
    rows = query_rows(config_path, epoch, f"--filter=dst host {first} or dst host {second}")
    assert list_hit_keys(watch.read_alerts(rule="servers"), epoch) == list_keys(rows)


def test_longer_look_back_searches_again_and_a_wider_entry_repeats_no_hit(config_path, watch):
    epoch = upload_past_epoch(config_path, 200)
    address = find_rare_destinations(config_path, epoch)[0]
    list_path = watch.directory / "servers.txt"
    list_path.write_text(f"{address}\n")
    watch.rules_path.write_text(format_rules("hunt", {**LIST_HUNT, "look_back": "1h"}))
    with watch.run_process("--from=now"):
        watch.wait_for_log("have looked back")
        watch.rules_path.write_text(format_rules("hunt", {**LIST_HUNT, "look_back": "3650d"}))
        watch.wait_for_alerts(1, start_us=get_start_us(epoch))
        list_path.write_text(f"{address}\n{address}/24\n")
        watch.wait_for_log("have looked back", 3)
    rows = query_rows(config_path, epoch, f"--filter=dst net {address}/24")
    assert list_hit_keys(watch.read_alerts(), epoch) == list_keys(rows)


def test_list_that_a_failed_download_has_emptied_stays_in_force(config_path, watch):
    epoch = upload_past_epoch(config_path, 20)
    list_path = watch.directory / "servers.txt"
    list_path.write_text("0.0.0.0/0\n")
    watch.rules_path.write_text(format_rules("hunt", {**LIST_HUNT, "max_hits": 1}))
    with watch.run_process(*get_period_options(epoch)):
        watch.wait_for_alerts(1, start_us=get_start_us(epoch))
        list_path.write_text("")
        watch.wait_for_log("and 1 hunts", 2)
        upload_routers(config_path, epoch + 1)
        watch.wait_for_alerts(1, start_us=get_start_us(epoch + 1))


def make_queue_unwritable(watch, queue_path):
    """`watch` must run UNMATCHED_RULES, so that it does not write meanwhile."""
    watch.wait_for_log("and 1 hunts")
    queue_path.rmdir()
    queue_path.symlink_to("/dev/full")
    watch.rules_path.write_text(PORT_RULES)
    watch.wait_for_log("and 1 hunts", 2)


def test_failed_write_for_one_receiver_repeats_no_hit_at_another(config_path, watch):
    epoch = int(time.time()) // EPOCH_SECONDS - 30
    watch.rules_path.write_text(UNMATCHED_RULES)
    queue_path = watch.directory / "state/webhook-1"
    with run_webhook(lambda alerts: 200) as (url, received_alerts):
        with watch.run_process(*get_period_options(epoch), "--webhook", url):
            make_queue_unwritable(watch, queue_path)
            upload_routers(config_path, epoch)
            watch.wait_for_log("webhook-1")
            queue_path.unlink()
            expected_keys = list_keys(query_rows(config_path, epoch, "--filter", FILTER))
            wait_until(
                lambda: len(list_hit_keys(received_alerts, epoch)) >= len(expected_keys),
                TIMEOUT_SECONDS,
            )
    assert list_hit_keys(received_alerts, epoch) == expected_keys
    assert list_hit_keys(watch.read_alerts(), epoch) == expected_keys


def test_crash_during_a_failed_write_loses_no_hit(config_path, watch):
    epoch = int(time.time()) // EPOCH_SECONDS - 70
    watch.rules_path.write_text(UNMATCHED_RULES)
    queue_path = watch.directory / "state/stdout"
    with watch.run_process(*get_period_options(epoch), expected_status=-9) as process:
        make_queue_unwritable(watch, queue_path)
        upload_routers(config_path, epoch)
        watch.wait_for_log("state/stdout")
        process.kill()
    queue_path.unlink()
    expected_keys = list_keys(query_rows(config_path, epoch, "--filter", FILTER))
    with watch.run_process(*get_period_options(epoch)):
        watch.wait_for_alerts(len(expected_keys), start_us=get_start_us(epoch))
    assert list_hit_keys(watch.read_alerts(), epoch) == expected_keys


def test_hunts_beyond_the_limits_of_one_request_all_run(config_path, watch):
    epoch = upload_past_epoch(config_path, 14)
    address = find_rare_destinations(config_path, epoch)[0]
    unused_entries = (f"ff02::{index >> 16:x}:{index & 0xFFFF:x}\n" for index in range(250_000))
    (watch.directory / "servers.txt").write_text(address + "\n" + "".join(unused_entries))
    hunts = [LIST_HUNT] * 5 + [{"filter": f"dst host {address}"}] * 260
    tables = ({**hunt, "name": str(index), "max_hits": 1} for index, hunt in enumerate(hunts))
    watch.rules_path.write_text(format_rules("hunt", *tables))
    with watch.run_process(*get_period_options(epoch)):
        alerts = watch.wait_for_alerts(len(hunts), kind="hit", start_us=get_start_us(epoch))
    assert [alert["rule"] for alert in alerts] == list(map(str, range(len(hunts))))


def test_deleted_backlog_and_unwritable_refusals_do_not_end_the_process(config_path, watch):
    epoch = upload_past_epoch(config_path, 40)
    watch.rules_path.write_text(format_rules("hunt", {"name": "all", "max_hits": 1}))
    queue_path = watch.directory / "state/webhook-1"
    status = 503
    with run_webhook(lambda alerts: status) as (url, _):
        with watch.run_process(*get_period_options(epoch), "--webhook", url):
            watch.wait_for_log("status 503")
            for path in queue_path.glob("*.hunt"):
                path.unlink()
            watch.wait_for_log("its alerts are skipped")
            (queue_path / "refused.jsonl").symlink_to("/dev/full")
            status = 400
            upload_routers(config_path, epoch + 1)
            watch.wait_for_log("No space left on device", 2)


@pytest.mark.parametrize("status, has_endless_body", [(204, False), (200, True)])
def test_status_alone_acknowledges_alerts(config_path, watch, status, has_endless_body):
    epoch = upload_past_epoch(config_path, 60 + 2 * has_endless_body)
    upload_routers(config_path, epoch + 1)
    watch.rules_path.write_text(PORT_RULES)
    with run_webhook(lambda alerts: status, None, has_endless_body) as (url, received_alerts):
        with watch.run_process(*get_period_options(epoch), "--webhook", url) as process:
            try:
                wait_until(lambda: list_hit_keys(received_alerts, epoch + 1), TIMEOUT_SECONDS)
            except AssertionError:
                process.kill()  # SIGTERM would wait for the response.
                raise
    assert list_hit_keys(received_alerts, epoch) == list_hit_keys(watch.read_alerts(), epoch)


def test_https_webhook_needs_a_trusted_certificate_and_a_silent_one_delays_no_other(
    config_path, watch, monkeypatch
):
    epoch = upload_past_epoch(config_path, 50)
    watch.rules_path.write_text(PORT_RULES)
    certificate_path, key_path = watch.directory / "server.crt", watch.directory / "server.key"
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=webhook"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate_path]
    subprocess.run([*command, "-keyout", key_path], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    expected_keys = list_keys(query_rows(config_path, epoch, "--filter", FILTER))
    with run_webhook(lambda alerts: 200, context) as (url, received_alerts):
        options = [*get_period_options(epoch), "--webhook", url]
        with watch.run_process(*options):
            watch.wait_for_log("cannot reach webhook-1: SSLServerVerification")
        assert received_alerts == []
        monkeypatch.setenv("SSL_CERT_FILE", str(certificate_path))
        with socket.create_server(("127.0.0.1", 0)) as silent_server:
            silent_url = f"http://127.0.0.1:{silent_server.getsockname()[1]}"
            with watch.run_process(*options, "--webhook", silent_url):
                upload_routers(config_path, epoch + 1)
                wait_until(lambda: list_hit_keys(received_alerts, epoch + 1), TIMEOUT_SECONDS)
                watch.wait_for_log("cannot reach webhook-2")
    assert list_hit_keys(received_alerts, epoch) == expected_keys
    assert list(watch.directory.glob("state/webhook-2/*.hunt"))
