// Whole text files, read as editors save them and written so that a failure loses nothing.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

namespace plantain {

inline constexpr std::size_t kMebibyte = std::size_t{1} << 20;

// The file's text without a UTF-8 byte order mark, and with LF where all its lines end in CR alone.
// Throws InputError if it cannot be read, is longer than `max_bytes`, or is UTF-16 or binary.
std::string read_text_file(const std::filesystem::path& file, std::size_t max_bytes);

// How the name of a file begins until all of it is written. A writer that is killed leaves it behind.
inline constexpr std::string_view kDraftPrefix = ".plantain-draft-";

enum class Readers { kEveryone, kOwnerOnly, kAsBefore };
// With kPowerCut, a write returns only once the file and its name are on the disk.
enum class Outlasts : bool { kCrash, kPowerCut };

// Replaces `file` by renaming a finished copy over it. A device or a pipe is written to directly.
// With kAsBefore the file must exist, and keeps its mode and, where the caller may set it, its owner.
void write_text_file(const std::filesystem::path& file, std::string_view text,
                     Readers readers = Readers::kEveryone, Outlasts outlasts = Outlasts::kCrash);
// Returns once the names in `folder` are on the disk.
void sync_folder(const std::filesystem::path& folder);

}  // namespace plantain
