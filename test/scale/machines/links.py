#!/usr/bin/env python3
"""Measures the network between the machines, without any node.

Usage:
  links.py serve                                  send zeros to every client, for SERVER_LIFETIME_SECONDS
  links.py receive HOST...                        print the bytes per second that arrive from those servers together
  links.py probe HOST_PREFIX FIRST_INDEX END_INDEX
                                                  print the second and the microseconds of round trips to those machines
"""

import concurrent.futures
import contextlib
import random
import socket
import sys
import threading
import time

SERVER_PORT = 7998
# The kernel's refusal of a connection to this port takes one round trip, and involves no process.
CLOSED_PORT = 7999
SERVER_LIFETIME_SECONDS = 120
TRANSFER_SECONDS = 4
PROBE_INTERVAL_SECONDS = 0.05
CHUNK_BYTES = 1 << 20


def send_zeros(connection: socket.socket) -> None:
    chunk = bytes(CHUNK_BYTES)
    with connection, contextlib.suppress(OSError):
        connection.recv(1)
        while True:
            connection.sendall(chunk)


def serve_clients() -> None:
    with socket.create_server(("", SERVER_PORT)) as server, contextlib.suppress(TimeoutError):
        server.settimeout(SERVER_LIFETIME_SECONDS)
        while True:
            threading.Thread(target=send_zeros, args=(server.accept()[0],), daemon=True).start()


def connect_server(host: str) -> socket.socket:
    deadline = time.monotonic() + SERVER_LIFETIME_SECONDS / 2
    while True:
        try:
            return socket.create_connection((host, SERVER_PORT), timeout=10)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def count_received_bytes(connection: socket.socket) -> int:
    buffer, byte_count, deadline = bytearray(CHUNK_BYTES), 0, time.monotonic() + TRANSFER_SECONDS
    with connection:
        connection.sendall(b"\0")
        while time.monotonic() < deadline:
            byte_count += connection.recv_into(buffer)
    return byte_count


def print_receive_rate(hosts: list[str]) -> None:
    hosts = [host for host in hosts if host != socket.gethostname()]
    with concurrent.futures.ThreadPoolExecutor(len(hosts)) as executor:
        connections = list(executor.map(connect_server, hosts))
        print(sum(executor.map(count_received_bytes, connections)) // TRANSFER_SECONDS)


def print_round_trips(hosts: list[str]) -> None:
    addresses = [socket.gethostbyname(host) for host in hosts]
    while True:
        time.sleep(PROBE_INTERVAL_SECONDS)
        with socket.socket() as connection:
            connection.settimeout(2)
            start_time = time.perf_counter()
            connection.connect_ex((random.choice(addresses), CLOSED_PORT))
            print(int(time.time()), round((time.perf_counter() - start_time) * 1e6), flush=True)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve"]:
            serve_clients()
        case ["receive", *hosts]:
            print_receive_rate(hosts)
        case ["probe", host_prefix, first_index, end_index]:
            print_round_trips([f"{host_prefix}{index}" for index in range(int(first_index), int(end_index))])
        case _:
            sys.exit(__doc__)
