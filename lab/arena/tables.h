// Scores as text. docs/lab.md defines the columns.
#pragma once

#include "lab/arena/score.h"

namespace driftway::arena {

std::string heading_text(std::string_view first_column);
std::string row_text(std::string_view name, std::span<const Score> scores);

std::string table_text(std::span<const Score> scores);  // A row for each run of one family, and one for all.
std::string cases_csv(std::span<const Score> scores);

}  // namespace driftway::arena
