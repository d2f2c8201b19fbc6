#include "lab/runner/work_folder.hpp"

#include <cstdlib>

#include "common/base/file_descriptor.hpp"

namespace plantain {

WorkFolder::WorkFolder(const std::filesystem::path& named) : path_(named), kept_(!named.empty()) {
  if (kept_) return;
  std::string pattern = std::filesystem::temp_directory_path() / "plantain-lab-XXXXXX";
  checked(mkdtemp(pattern.data()) == nullptr ? -1 : 0, "cannot make a temporary folder");
  path_ = pattern;
}

WorkFolder::~WorkFolder() {
  std::error_code ignored;
  if (!kept_) std::filesystem::remove_all(path_, ignored);
}

}  // namespace plantain
