// Keeps a commit from reading the part of the write-ahead log that it overwrites.
//
// SQLite writes a frame as 24 bytes and then a page, so no write covers a whole page of the file. If the kernel has
// dropped that page from its cache, it must first read it: one disk operation for every 4 KiB, each after the last.
// This gathers consecutive writes, and hands them on in aligned pieces, so that only the two ends are read.
// It also lengthens the log ahead of need, since a sync that must record a new length takes three times as long.
//
// Safety. What is gathered is written before any sync, and before anything else that could tell the difference. Other
// connections cannot see it until then, so the one that uses this must have `synchronous = FULL`.
#pragma once

namespace driftway::sqlite {

// The name under which that file system is registered with SQLite.
const char* whole_page_vfs();

}  // namespace driftway::sqlite
