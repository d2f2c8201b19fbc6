// The first byte of an input chooses the format.
#include "common/input/input_error.hpp"
#include "fuzzer.hpp"
#include "tools/topology/live_formats.hpp"
#include "tools/topology/summary.hpp"

namespace plantain {
namespace {

constexpr std::string_view kRepetita =
    "NODES 2\nlabel x y\na 0 0\nb 0 0\nEDGES 2\nlabel src dest weight bw delay\ne 0 1 5 100 2\nf 1 0 6 100 "
    "2\n";

Topology parse(char format, std::string_view text) {
  Notices notices;
  if (format == 'j') return parse_json_topology(text, notices);
  if (format == 'x') return parse_graphml(text, notices);
  Topology topology =
      parse_repetita_graph(format == 'd' || format == 'm' ? kRepetita : text, std::nullopt, notices);
  if (format == 'd') parse_repetita_demands(text, topology);
  if (format == 'm') MeasuredDemands().read(text, topology, notices);
  return topology;
}

}  // namespace

std::vector<Bytes> seeds() {
  return {
      to_bytes(std::string("r").append(kRepetita)),
      to_bytes("dDEMANDS 1\nlabel src dest bw\nd 0 1 5\n"),
      to_bytes(std::string("j").append(to_json(parse('r', kRepetita)))),
      to_bytes(R"(m{"from":"a","demands":[{"to":"b","mbps":1,"pps":2}]})"),
      to_bytes(R"(j{"seen_from":"a","routers":[{"name":"a","mode":"legacy","drained":true},)"
               R"({"name":"b","mode":"multipath","drained":false}],)"
               R"("links":[{"a":"a","b":"b","a_port":1,"b_port":2,)"
               R"("state":"up","standby":false,"cost":1,"cost_ba":2,"capacity_mbps":1,)"
               R"("capacity_ba_mbps":null,"tags":[],"risk_groups":["g"]}]})"),
      to_bytes("x<graphml><key attr.name='Latitude' id='y'/><key attr.name='Longitude' "
               "id='x'><default>1</default></key>"
               "<graph><node id='a'><data key='y'>1</data></node><node id='b'><data key='y'>2</data></node>"
               "<edge source='a' target='b'/></graph></graphml>")};
}

bool decode(ByteView input) {
  if (input.empty()) return false;
  Topology topology;
  try {
    topology = parse(static_cast<char>(input[0]), to_text(input.subspan(1)));
  } catch (const InputError&) {
    return false;
  }
  summarize(topology);
  const Topology again = parse('j', to_json(topology));
  require(again.routers() == topology.routers() && again.links() == topology.links(),
          "conversion loses nothing");
  return true;
}

}  // namespace plantain
