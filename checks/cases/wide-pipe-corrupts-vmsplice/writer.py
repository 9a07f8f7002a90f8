"""Lends two buffers in turn, each as large as a pipe is by default."""

import ctypes
import mmap

libc, size = ctypes.CDLL(None), 16 * mmap.PAGESIZE
buffers = [mmap.mmap(-1, size) for _ in range(2)]
for turn in range(256):
    buffer, sent = buffers[turn % 2], 0
    buffer[:] = bytes([turn]) * size
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    while sent < size:
        part = (ctypes.c_size_t * 2)(address + sent, size - sent)
        count = libc.vmsplice(1, part, ctypes.c_size_t(1), 0)
        assert count > 0
        sent += count
