#include "files/utc_time.h"

#include <fmt/chrono.h>

#include <regex>

#include "base/calendar.h"
#include "base/error.h"
#include "base/quoted_text.h"

namespace driftway {

WallTime parse_utc(std::string_view text) {
  constexpr std::size_t kLongestBytes = 64;  // The matcher recurses for each.
  static const std::regex pattern(R"((\d{4})[-/](\d\d?)[-/](\d\d?))"
                                  R"((?:[T ]([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:\.\d+)?)?)"
                                  R"( ?(?:Z|UTC|([-+])([01]\d):?([0-5]\d)?)?)?)");
  enum Field : std::uint8_t { kYear = 1, kMonth, kDay, kHour, kMinute, kSecond, kSign, kOffsetHours, kOffsetMinutes };
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() <= kLongestBytes && std::regex_match(text.begin(), text.end(), match, pattern)) {
    namespace chrono = std::chrono;
    const auto number = [&](Field field) { return match[field].matched ? std::stoi(match[field]) : 0; };
    const chrono::year_month_day date = chrono::year{number(kYear)} / number(kMonth) / number(kDay);
    const auto offset = chrono::hours{number(kOffsetHours)} + chrono::minutes{number(kOffsetMinutes)};
    if (date.ok()) {
      return WallTime{chrono::sys_days(date).time_since_epoch() + chrono::hours{number(kHour)} +
                      chrono::minutes{number(kMinute)} + Seconds{number(kSecond)} +
                      (match[kSign] == "-" ? offset : -offset)};
    }
  }
  throw Invalid("{} is not a date such as 2027-03-01, or a UTC time such as 2027-03-01T12:00:00Z", quoted_text(text));
}

std::string utc_text(WallTime time) { return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", utc_fields(time)); }

}  // namespace driftway
