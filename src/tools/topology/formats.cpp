#include "tools/topology/formats.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>

#include "common/input/input_error.hpp"

namespace plantain {

double number_within(std::string_view what, double value, double min, double max) {
  if (value >= min && value <= max) return value;
  throw InputError(fmt::format("\"{}\" must be a number from {} to {}", what, min, max));
}

std::uint32_t whole_number_within(std::string_view what, double value, std::uint32_t min, std::uint32_t max) {
  if (value >= min && value <= max && value == std::floor(value)) return static_cast<std::uint32_t>(value);
  throw InputError(fmt::format("\"{}\" must be a whole number from {} to {}", what, min, max));
}

double parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() ? value : std::nan("");
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  std::transform(lower.begin(), lower.end(), lower.begin(), [](unsigned char c) { return std::tolower(c); });
  return lower;
}

void fail_at(std::string_view text, std::size_t offset, std::string_view cause) {
  const std::string_view before = text.substr(0, offset);
  throw InputError(fmt::format("line {}: {}", 1 + std::count(before.begin(), before.end(), '\n'), cause));
}

void add_link_or_notice(Topology& topology, const TopologyLink& link, Notices& notices) {
  if (link.a == link.b) {
    notices.push_back(
        fmt::format("skipped a link from {} to itself", in_quotes(topology.routers()[link.a].name)));
  } else {
    topology.add_link(link);
  }
}

}  // namespace plantain
