// Which of the followed table's exits takes a packet (rule T12).
#pragma once

#include <absl/functional/function_ref.h>

#include "core/forward/exit_table.hpp"
#include "core/forward/prefix_table.hpp"

namespace plantain {

struct ExitChoice {
  PrefixTable::Way way;  // With no owner, the table discards the packet.
  std::uint8_t length = 0;
};

// `longest` is the match in `prefixes.exits()`. The hash is asked for only where exits share flows.
std::optional<ExitChoice> choose_exit(const PrefixTable& prefixes, const RouteTable& routes,
                                      const IpAddress& source, const IpAddress& destination,
                                      ExitTable::Match longest, absl::FunctionRef<std::uint64_t()> flow_hash);

}  // namespace plantain
