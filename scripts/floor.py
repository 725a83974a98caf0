#!/usr/bin/env python3
"""Measures what an append cannot avoid on separate machines: round trips and fsyncs.

    floor.py echo PORT              answers the probes of "trip"
    floor.py trip PORT BYTES HOST…  times a message of so many bytes and its short answer, to each host
    floor.py fsync FOLDER           times overwriting 4 KiB of a file there and syncing it

Probes are 20 ms apart, because a machine that has been idle answers later than a busy one.
"""
import os
import socket
import socketserver
import statistics
import sys
import tempfile
import time

PROBES, PAUSE_SECONDS = 150, 0.02


def report(name, probe):
    times = []
    for _ in range(PROBES):
        time.sleep(PAUSE_SECONDS)
        began = time.perf_counter()
        probe()
        times.append((time.perf_counter() - began) * 1000)
    print(f"{name}: median {statistics.median(times):.2f} ms, longest {max(times):.2f}")


class Echo(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        while self.rfile.readline():
            self.wfile.write(b"\n")


def trip(port, size, host):
    message = b"x" * (size - 1) + b"\n"
    with socket.create_connection((host, port)) as peer:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        report(f"{size} bytes to {host}", lambda: (peer.sendall(message), peer.recv(1)))


def fsync(folder):
    with tempfile.TemporaryFile(dir=folder) as file:
        block = os.urandom(4096)
        report("fsync", lambda: (os.pwrite(file.fileno(), block, 0), os.fdatasync(file.fileno())))


match sys.argv[1:]:
    case ["echo", port]:
        socketserver.ThreadingTCPServer(("", int(port)), Echo).serve_forever()
    case ["trip", port, size, *hosts]:
        for host in hosts:
            trip(int(port), int(size), host)
    case ["fsync", folder]:
        fsync(folder)
    case _:
        sys.exit(__doc__)
