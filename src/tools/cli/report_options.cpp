#include "tools/cli/report_options.hpp"

#include <fmt/core.h>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"

namespace plantain {

void ReportOptions::add_to(CLI::App& command) {
  command.add_option("--report", report_, "Write the report as JSON")->type_name("FILE");
  command.add_option("--html", html_, "Write the report as one web page")->type_name("FILE");
}

void ReportOptions::check_files(const Paths& inputs) const {
  for (const std::string& file : {report_, html_}) {
    if (file.empty()) continue;
    if (std::filesystem::is_directory(file)) throw InputError(file, "it is a folder");
    if (!is_directory(std::filesystem::absolute(file).parent_path()))
      throw InputError(file, "its folder does not exist");
    refuse_overwriting(file, inputs);
    refuse_overwriting_run(file);
  }
  if (report_.empty() || html_.empty() || std::filesystem::is_other(html_)) return;
  if (weakly_canonical(std::filesystem::absolute(report_)) ==
      weakly_canonical(std::filesystem::absolute(html_)))
    throw InputError(html_, "--report and --html need a file each");
}

ExitCode ReportOptions::publish(const Report& report, const Topology& topology) const {
  fmt::print("{}{}", offences_text(report), summary_text(report));
  bool is_written = true;
  const auto write = [&](const std::string& file, std::string (*format)(const Report&, const Topology&)) {
    try {
      refuse_overwriting_run(file);  // Again, since `lab run` has saved its run meanwhile.
      if (!file.empty()) write_text_file(file, format(report, topology));
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "plantain: {}\n", error.what());
      is_written = false;
    }
  };
  write(report_, to_json);
  write(html_, to_html);
  // A report that was not written must not hide a broken promise.
  const Verdict verdict = report.verdict();
  return is_written || verdict == Verdict::kBroken ? static_cast<ExitCode>(verdict) : ExitCode::kCouldNotRun;
}

}  // namespace plantain
