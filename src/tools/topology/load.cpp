#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "tools/topology/formats.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMaxFileBytes = 64 * kMebibyte;

template <typename Parse>
auto parse_file(const std::filesystem::path& file, Parse parse) {
  const std::string text = read_text_file(file, kMaxFileBytes);
  if (text.empty()) throw InputError(file, "the file is empty");
  try {
    return parse(text);
  } catch (const InputError& error) {
    throw InputError(file, error.what());
  }
}

std::string lower_case_extension(const std::filesystem::path& file) {
  return lower_case(file.extension().native());
}

Topology parse_by_extension(const std::filesystem::path& file, std::string_view text,
                            const LoadOptions& options, Notices& notices) {
  if (is_named_as_json(file)) return parse_json_topology(text, notices);
  const std::string extension = lower_case_extension(file);
  if (extension == ".graphml") return parse_graphml(text, notices);
  if (extension == ".gml") return parse_gml(text, notices);
  if (extension == ".graph") return parse_repetita_graph(text, options.repetita_delay_unit, notices);
  throw InputError("the name of a topology file must end in .json, .graphml, .gml or .graph");
}

}  // namespace

bool is_named_as_json(const std::filesystem::path& file) {
  return !file.has_extension() || lower_case_extension(file) == ".json";
}

Topology load_topology(const std::filesystem::path& file, const LoadOptions& options, Notices* notices) {
  Notices unheard;
  return parse_file(file, [&](std::string_view text) {
    Topology topology = parse_by_extension(file, text, options, notices != nullptr ? *notices : unheard);
    if (topology.routers().empty()) throw InputError("there are no routers");
    if (topology.name().empty()) topology.rename(printable(file.stem().native()));
    if (options.unit_costs) topology.use_unit_costs();
    topology.set_file(file);
    return topology;
  });
}

std::vector<Demand> load_demands(const std::filesystem::path& file, const Topology& topology) {
  return parse_file(file, [&](std::string_view text) { return parse_repetita_demands(text, topology); });
}

}  // namespace plantain
