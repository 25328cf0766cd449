// `--recover` is the only sign that a snapshot lacks votes, so it is put on disk before anything can fail. The note
// goes into the data folder. Where that is unknown, locked, read-only or not mounted, it waits beside the settings.
#pragma once

#include <filesystem>

namespace driftway {

// The settings may be missing or wrong. It warns if it can write neither note.
void owe_recovery(const std::filesystem::path& settings);

// Moves a waiting note into `folder`, if that has a store. Throws Error if it cannot, and the node must then not start.
void pass_on_owed_recovery(const std::filesystem::path& settings, const std::filesystem::path& folder);

// Once a store has been made anew, which no note is about.
void forget_owed_recovery(const std::filesystem::path& settings);

}  // namespace driftway
