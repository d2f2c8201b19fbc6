#include "tools/provision/unlisted_files.hpp"

#include <fmt/format.h>

#include <sstream>

#include "common/input/text_file.hpp"

namespace plantain {

UnlistedFiles::UnlistedFiles(const std::filesystem::path& folder) : record_(folder / "network.unlisted") {
  if (!std::filesystem::exists(record_)) return;
  std::istringstream lines(read_text_file(record_, 64 * kMebibyte));
  for (std::string name; lines >> name;) earlier_.insert(name);
}

bool UnlistedFiles::left_by_earlier_run(const std::filesystem::path& file) const {
  return earlier_.contains(file.filename());
}

void UnlistedFiles::note(const std::vector<std::filesystem::path>& files) const {
  if (files.empty()) return;
  std::set<std::string> names = earlier_;
  for (const std::filesystem::path& file : files) names.insert(file.filename());
  write_text_file(record_, fmt::format("{}\n", fmt::join(names, "\n")), Readers::kEveryone,
                  Outlasts::kPowerCut);
}

void UnlistedFiles::forget_all() const {
  if (std::filesystem::exists(record_)) std::filesystem::remove(record_);
}

}  // namespace plantain
