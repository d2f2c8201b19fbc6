#include "daemon/config/class_config.hpp"

#include <fmt/format.h>

#include <bitset>

#include "common/base/labels.hpp"
#include "common/input/label_list.hpp"
#include "daemon/config/value_readers.hpp"

namespace plantain {

std::vector<ClassSettings> read_classes(const TomlTable& parent) {
  std::vector<ClassSettings> classes;
  std::bitset<kDscpCount> taken;
  for (const TomlValue& entry : parent.array_or_empty("class")) {
    const TomlTable table = entry.table({"dscp", "paths", "avoid"});
    if (classes.size() == kMaxClasses)
      table.fail(fmt::format("there can be at most {} classes", kMaxClasses));
    ClassSettings& settings = classes.emplace_back();
    for (const TomlValue& value : table.required("dscp").array()) {
      const auto dscp = static_cast<std::uint8_t>(value.integer(0, kDscpCount - 1));
      if (taken[dscp]) value.fail(fmt::format("{} is already in a class", dscp));
      taken.set(dscp);
      settings.dscps.push_back(dscp);
    }
    if (settings.dscps.empty()) fail(table, "dscp", "must list at least one");
    if (const auto paths = table.optional("paths"))
      settings.paths = PathChoice(paths->position_in({kPathChoiceWords.begin(), kPathChoiceWords.end()}));
    settings.avoid = read_labels(table, "avoid", kMaxTagsPerPort);
  }
  return classes;
}

TomlEditor::Settings class_as_toml(const ClassSettings& settings) {
  TomlEditor::Settings keys{{"dscp", fmt::format("[{}]", fmt::join(settings.dscps, ", "))},
                            {"paths", toml_string(kPathChoiceWords.at(raw(settings.paths)))}};
  if (!settings.avoid.empty()) keys.emplace_back("avoid", labels_as_toml(settings.avoid));
  return keys;
}

}  // namespace plantain
