# ADD FOREIGN KEY had an infinite rate, which failed every JSON report

- **Found by** an independent model tester: `foreign_key_job_reports_infinite_rate`. 23a1ea9f has it too.
- **Symptom.** During the validation of a foreign key on a column without an index, `job list --json` and `cluster upgrade` failed, the dashboard was empty, and `rangefill.jobs` held `+Inf` and `NaN`.
- **Cause.** The forecast divided the validated entries by the number of unique indexes, which is 0 for such a job.
- **Fix.** It divides by at least 1. The other divisors of the forecasts have a positive lower bound or a check.
- **Test.** The script.
