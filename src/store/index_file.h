// A file beside the store, for what follows from the log and is kept only to be found quickly.
#pragma once

#include <filesystem>
#include <memory>

#include "log/archive.h"

namespace driftway {

// One thread may commit while any others get. A commit is all or nothing, but a power cut may undo the last few.
//
// The file is made at its first use. One that proves damaged gets the suffix ".damaged", and an empty one takes its
// place. That use throws, and so does the next commit, which might build on what was read from the old file.
std::unique_ptr<Store> open_index_file(std::filesystem::path file);

}  // namespace driftway
