// The loop of `fetch --follow`.
#pragma once

#include "cli/clients/list_file.h"

namespace driftway {

// Keeps the session's latest verdict listed, and a refusal while there is none, until a signal ends it. Nobody will see
// to its expiry after that, so it leaves a refusal, and returns whether it could. The last two are for a torrc, and as
// in OwnedTor.
bool follow(ListOptions& options, ListFile& file, client::SessionOptions session, const std::string& control,
            const std::string& own_user);

}  // namespace driftway
