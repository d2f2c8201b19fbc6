#include "tools/cli/output_files.hpp"

#include <algorithm>

#include "common/input/input_error.hpp"
#include "lab/check/run_files.hpp"

namespace plantain {

namespace fs = std::filesystem;

void refuse_overwriting(const fs::path& output, const Paths& inputs) {
  for (const fs::path& input : inputs) {
    std::error_code absent;
    if (fs::is_regular_file(output, absent) && fs::equivalent(output, input, absent))
      throw InputError(output, "this command reads it, and would write over it");
  }
}

void refuse_overwriting_run(const fs::path& output) {
  if (!fs::is_regular_file(output)) return;
  const fs::path file = fs::canonical(output);
  const bool is_log = file.parent_path().filename() == kLogsFolder;
  const fs::path folder = is_log ? file.parent_path().parent_path() : file.parent_path();
  if (fs::exists(folder / kRunFile) &&
      (is_log || std::find(kRunFiles.begin(), kRunFiles.end(), file.filename()) != kRunFiles.end()))
    throw InputError(output, "it is part of a saved run; choose another name");
}

}  // namespace plantain
