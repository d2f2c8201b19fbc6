// The files in a folder that may have been rewritten without the operator being told. A file is noted
// before it is written, so however a run ends, the next one can still list it.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace plantain {

class UnlistedFiles {
 public:
  explicit UnlistedFiles(const std::filesystem::path& folder);

  bool left_by_earlier_run(const std::filesystem::path& file) const;
  bool follows_cut_run() const { return !earlier_.empty(); }
  void note(const std::vector<std::filesystem::path>& files) const;
  void forget_all() const;

 private:
  std::filesystem::path record_;
  std::set<std::string> earlier_;
};

}  // namespace plantain
