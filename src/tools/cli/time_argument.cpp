#include "tools/cli/time_argument.hpp"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <optional>

#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr absl::Duration kLongestAge = absl::Seconds(1'000'000'000);
constexpr absl::Duration kJustAhead = absl::Hours(1);

std::optional<absl::Time> parse_date(const std::string& text) {
  for (const char* format :
       {"%Y-%m-%d", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%E*S"}) {
    for (const char* zone : {"", "%Ez"}) {
      if (absl::Time time; absl::ParseTime(std::string(format) + zone, text, &time, nullptr)) return time;
    }
  }
  return std::nullopt;
}

std::optional<absl::Time> parse(std::string text, absl::Time now, absl::Time latest) {
  if (text.ends_with(" ago")) text.resize(text.rfind(' '));
  if (absl::Duration age; absl::ParseDuration(text, &age) || absl::ParseDuration(text + 's', &age))
    return age < kLongestAge ? now - absl::AbsDuration(age) : absl::UnixEpoch() + age;
  if (const auto today = parse_date(absl::FormatTime("%Y-%m-%d ", now, absl::UTCTimeZone()) + text))
    return latest - ((latest - *today) % absl::Hours(24) + absl::Hours(24)) % absl::Hours(24);
  return parse_date(text);
}

}  // namespace

double parse_time_argument(const std::string& text, bool is_end) {
  const absl::Time now = absl::Now();
  const std::optional<absl::Time> time = parse(text, now, is_end ? now + kJustAhead : now);
  if (!time || *time < absl::UnixEpoch() || *time > absl::FromUnixSeconds(UINT32_MAX))
    throw InputError(fmt::format("{} is not a time; give one such as {}", in_quotes(text), kTimeForms));
  return absl::ToDoubleSeconds(*time - absl::UnixEpoch());
}

}  // namespace plantain
