// The first byte of an input chooses OSPF, IS-IS or stored port numbers. A zero parts two answers.
#include <absl/strings/str_replace.h>

#include "common/input/input_error.hpp"
#include "core/igp/area_borders.hpp"
#include "core/igp/frr_output.hpp"
#include "core/igp/tunnel_ports.hpp"
#include "fuzzer.hpp"
#include "igp/frr_samples.hpp"

namespace plantain {
namespace {

constexpr IpPrefix kMarkers{{IpFamily::kV4, {10, 255}}, 16};

void make_tunnels(IgpArea area) {
  mark_borders(area, RouterId{1}, kMarkers);
  const IgpMap map(area, kMarkers);
  const std::vector<Tunnel> tunnels = choose_tunnels(map);
  for (const Tunnel& tunnel : tunnels) {
    require(tunnel.ends[0].router != tunnel.ends[1].router && !tunnel.links.empty(),
            "a tunnel joins two routers over some link");
    require(std::ranges::all_of(tunnel.links, is_valid_label) &&
                std::ranges::all_of(tunnel.stock_routers, is_valid_label),
            "its labels can be flooded");
  }
  graph_of(map, tunnels);
}

// With a second upgraded router.
Bytes sample(char kind, std::string_view text, std::string_view after, std::string_view marker) {
  std::string input = kind + std::string(text);
  return to_bytes(input.insert(input.rfind(after) + after.size(), marker));
}

}  // namespace

std::vector<Bytes> seeds() {
  return {sample('o', kOspfDatabase, R"("10.0.0.2","routerLinks":{)",
                 R"("m":{"networkAddress":"10.255.0.2","networkMask":"255.255.255.255","tos0Metric":0},)"),
          to_bytes('o' + absl::StrReplaceAll(std::string(kOspfDatabase), {{"\"0.0.0.0\"", "\"0.0.0.1\""}}) +
                   '\0' + std::string(kOspfSummaries)),
          to_bytes('v' + std::string(kOspfSummary)),
          sample('i', std::string(kIsisDatabase) + '\0' + std::string(kIsisHostnames), "1163    0/0/1",
                 "0\n  IP Reachability: 10.255.0.2/32 (Metric: 1)"),
          to_bytes('o' + std::string(kOspfNeighbors)),
          to_bytes('i' + std::string(kIsisNeighbors)),
          to_bytes("n1 10.0.0.0/31 10.0.0.2/32 7\n")};
}

bool decode(ByteView input) {
  if (input.empty()) return false;
  const std::string text(to_text(input.subspan(1)));
  require(!decode_introduction(input, {{SharedKey{}}}), "no introduction is forged");
  if (input[0] == 'n') {
    const std::string stored = PortNumbers(text, {}).to_text();
    require(PortNumbers(stored, {}).to_text() == stored, "stored numbers are read back whole");
    return !stored.empty();
  }
  const std::size_t zero = text.find('\0');
  const AskFrr ask = [&](std::string_view command) {
    return command.ends_with("hostname") || command.ends_with("summary json") ? text.substr(zero + 1)
                                                                              : text.substr(0, zero);
  };
  const FrrDialect& dialect = input[0] == 'i' ? kFrrIsis : kFrrOspf;
  try {
    dialect.version(ask);
    dialect.adjacencies(ask);
    std::ranges::for_each(dialect.database(ask), make_tunnels);
  } catch (const InputError&) {
    return false;
  }
  return true;
}

}  // namespace plantain
