"""Usage: disk.py IMAGE PLACE IOPS MIB_PER_S FLUSH_MS

Shows the file IMAGE at PLACE, through FUSE, as the disk behind a loop device. It ends when PLACE is unmounted.
"""

import ctypes
import errno
import os
import struct
import sys
import time

GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 18, 20, 25, 26
UNANSWERED = (2, 36, 42)
REQUEST_MAX = 1 << 20

image, fuse = os.open(sys.argv[1], os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
iops, mib_per_s, flush_ms = map(float, sys.argv[3:])
options = f"fd={fuse},rootmode=100600,user_id=0,group_id=0"
if ctypes.CDLL(None).mount(b"slow", os.fsencode(sys.argv[2]), b"fuse", 0, options.encode()):
    raise SystemExit("can't mount a FUSE file")


def answer(kind: int, body: memoryview) -> bytes | None:
    if kind == INIT:
        big_writes, max_pages = 1 << 5, 1 << 22
        return struct.pack("IIIIHHIIH34x", 7, 31, 0, big_writes | max_pages, 16, 12, REQUEST_MAX, 1, 256)
    if kind == GETATTR:
        return struct.pack("Q8xQQ44xII20x", 1 << 30, 1, os.fstat(image).st_size, 0o100600, 1)
    if kind == OPEN:
        direct_io = 1
        return struct.pack("QI4x", 0, direct_io)
    if kind in (READ, WRITE):
        offset, size = struct.unpack_from("8xQI", body)
        time.sleep(max(1 / iops, size / mib_per_s / 2**20))
        if kind == READ:
            return os.pread(image, size, offset)
        return struct.pack("I4x", os.pwrite(image, body[40:], offset))
    if kind == FSYNC:
        time.sleep(flush_ms / 1000)
    return b"" if kind in (FSYNC, FLUSH, RELEASE) else None


while True:
    try:
        request = memoryview(os.read(fuse, REQUEST_MAX + 4096))
    except OSError as error:
        if error.errno == errno.ENODEV:
            break
        raise
    kind, number = struct.unpack_from("4xIQ", request)
    if kind not in UNANSWERED:
        reply = answer(kind, request[40:])
        header = struct.pack("IiQ", 16 + len(reply or b""), -errno.ENOSYS if reply is None else 0, number)
        os.writev(fuse, [header, reply or b""])
