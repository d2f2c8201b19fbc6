#pragma once

#include "lab/scenario/scenario_file.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {

// A ring a-b-c-d, whose a-b link is doubled and whose c-d link costs more one way.
inline constexpr std::string_view kSquare = R"({
  "routers": [{"name": "a"}, {"name": "b"}, {"name": "c"}, {"name": "d\"é"}],
  "links": [{"a": "a", "b": "b", "delay_ms": 2}, {"a": "b", "b": "c"}, {"a": "c", "b": "d\"é", "cost": 5, "cost_ba": 7},
            {"a": "d\"é", "b": "a", "cost": 9}, {"a": "b", "b": "a", "cost": 16777215}]})";

inline Scenario load_on_square(const std::string& text, std::optional<std::uint64_t> seed = {}) {
  const ScratchFolder folder;
  folder.write("square.json", kSquare);
  return load_scenario(folder.write("s.toml", "topology = 'square.json'\nduration_s = 100\n" + text), seed);
}

}  // namespace plantain
