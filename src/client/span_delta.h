// A delta that applies to any of several tables, so that one file serves clients that last came at different times.
#pragma once

#include "client/table_delta.h"

namespace driftway::client {

// `changes` has, by row, all that differs in any of the bases. `gone` has their ids that the table lacks, sorted.
Sections span_delta(Verdict table, std::vector<RowChanges> changes, std::span<const std::string_view> gone);

Verdict apply_span_delta(Verdict base, ByteView delta);  // As apply_delta.

}  // namespace driftway::client
