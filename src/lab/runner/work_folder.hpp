#pragma once

#include <filesystem>

namespace plantain {

// The folder that the user named or, if none, a temporary one that is removed unless it is kept.
class WorkFolder {
 public:
  explicit WorkFolder(const std::filesystem::path& named);
  WorkFolder(const WorkFolder&) = delete;
  ~WorkFolder();

  const std::filesystem::path& path() const { return path_; }
  void keep() { kept_ = true; }

 private:
  std::filesystem::path path_;
  bool kept_;
};

}  // namespace plantain
