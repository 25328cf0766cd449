// A file beside the store, for what follows from the log and is kept only to be found quickly.
#pragma once

#include <filesystem>
#include <memory>

#include "log/archive.h"

namespace driftway {

// One thread may commit while any others get. A commit is all or nothing, but a power cut may undo the last few.
//
// The file is made at its first use, and no other process can lock it from then on. A use that finds it damaged,
// deleted or replaced throws. The next `compact` then makes a new one, and throws to say so. That has the entries of
// each epoch for which all can still be read. Whatever was in its place gets the suffix ".damaged".
// A read that the disk fails throws too, but counts as damage only once ten calls of `compact` have failed as well.
std::unique_ptr<Store> open_index_file(const std::filesystem::path& file);

}  // namespace driftway
