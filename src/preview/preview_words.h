// A preview in plain English. The command and the page both show these sentences.
#pragma once

#include "preview/preview.h"

namespace driftway {

std::vector<std::string> summary_of(const Prospect& prospect, const Preview& preview);  // The answer comes first.

}  // namespace driftway
