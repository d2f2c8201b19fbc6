#include "common/input/text_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <random>

#include "common/base/file_descriptor.hpp"
#include "common/base/spare_memory.hpp"
#include "common/input/input_error.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";

std::string last_error() { return std::generic_category().message(errno); }

std::string read_up_to(const fs::path& file, std::size_t max_bytes) {
  const FileDescriptor descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor) throw InputError(file, "cannot open: " + last_error());
  std::string text;
  std::array<char, 16384> block{};
  const auto make_room = [&](std::size_t size) {
    size = std::min(size, max_bytes + block.size());
    require_memory(size, "read " + printable(file.native()));
    text.reserve(size);
  };
  if (struct stat status{}; ::fstat(descriptor.get(), &status) == 0) make_room(status.st_size);
  while (true) {
    const ssize_t count = ::read(descriptor.get(), block.data(), block.size());
    if (count < 0) throw InputError(file, "cannot read: " + last_error());
    if (count == 0) return text;
    if (text.size() + count > text.capacity()) make_room(2 * text.capacity());
    text.append(block.data(), count);
    if (text.size() > max_bytes) {
      throw InputError(file, fmt::format("larger than the limit of {:g} MiB", 1.0 * max_bytes / kMebibyte));
    }
  }
}

void write_all(const FileDescriptor& descriptor, std::string_view text, const std::string& context) {
  while (!text.empty())
    text.remove_prefix(checked(::write(descriptor.get(), text.data(), text.size()), context));
}

void copy_access(const fs::path& from, const FileDescriptor& to, const std::string& context) {
  struct stat status {};
  checked(::stat(from.c_str(), &status), context);
  // Rights that were meant for one group must not pass to another.
  const bool same_group =
      ::fchown(to.get(), status.st_uid, status.st_gid) == 0 || ::fchown(to.get(), -1, status.st_gid) == 0;
  checked(::fchmod(to.get(), status.st_mode & (same_group ? 0777 : 0707)), context);
}

}  // namespace

std::string read_text_file(const fs::path& file, std::size_t max_bytes) {
  std::string text = read_up_to(file, max_bytes);
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw InputError(file, "saved as UTF-16; save it as UTF-8");
  }
  if (text.find('\0') != std::string::npos) throw InputError(file, "not UTF-8 text: it holds a zero byte");
  if (text.starts_with(kUtf8Mark)) text.erase(0, kUtf8Mark.size());
  if (text.find('\n') == std::string::npos) std::replace(text.begin(), text.end(), '\r', '\n');
  return text;
}

void write_text_file(const fs::path& file, std::string_view text, Readers readers, Outlasts outlasts) {
  const std::string context = "cannot write " + printable(file.native());
  if (fs::is_other(file)) {
    write_all(FileDescriptor(checked(::open(file.c_str(), O_WRONLY | O_CLOEXEC), context)), text, context);
    return;
  }
  const fs::path target = fs::weakly_canonical(file);  // A symbolic link keeps pointing at the new text.
  // Not named after the process: one that was killed leaves its draft, and in a container ids repeat.
  std::random_device random;
  const fs::path draft =
      target.parent_path() / fmt::format("{}{:08x}{:08x}", kDraftPrefix, random(), random());
  const mode_t mode = readers == Readers::kEveryone ? 0666 : 0600;
  const FileDescriptor descriptor(
      checked(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), context));
  try {
    if (readers == Readers::kAsBefore) copy_access(target, descriptor, context);
    write_all(descriptor, text, context);
    if (outlasts == Outlasts::kPowerCut) checked(::fsync(descriptor.get()), context);
    checked(::rename(draft.c_str(), target.c_str()), context);
  } catch (const std::system_error&) {
    ::unlink(draft.c_str());
    throw;
  }
  if (outlasts == Outlasts::kPowerCut) sync_folder(fs::absolute(target).parent_path());
}

void sync_folder(const fs::path& folder) {
  const std::string context = "cannot store " + printable(folder.native());
  const FileDescriptor descriptor(
      checked(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), context));
  // Some file systems cannot sync a folder, and say so with EINVAL.
  if (::fsync(descriptor.get()) != 0 && errno != EINVAL) checked(-1, context);
}

}  // namespace plantain
