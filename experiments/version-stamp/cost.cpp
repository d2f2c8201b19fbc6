// Applies one loop rule to a million packets, for counting instructions: cost trail|version HOPS
#include <cstdlib>
#include <string_view>

#include "core/wire/trail.hpp"

namespace {

using namespace plantain;

// GCC must not specialise these for their caller. Clang, which only lints them, lacks the attribute.
#ifdef __clang__
#pragma clang diagnostic ignored "-Wunknown-attributes"
#endif
[[gnu::noipa]] bool by_trail(const std::uint8_t* header, std::size_t hops, std::uint8_t* next_hop) {
  store_trail_hop(next_hop, {RouterId{1}, PortNumber{1}});
  return !TrailView(header, hops).contains(RouterId{2});
}

[[gnu::noipa]] bool by_version(const std::uint8_t* header, std::size_t version, std::uint8_t* /*unused*/) {
  return load<std::uint32_t>(header) == version;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const auto rule = std::string_view(argv[1]) == "trail" ? by_trail : by_version;
  const std::size_t hops = std::strtoul(argv[2], nullptr, 10) % kMaxHops;
  Bytes header(1024);
  for (int packet = 0; packet < 1'000'000; ++packet) rule(header.data(), hops, &header[hops * kTrailHopSize]);
}
