# A web app that was shipped as the manual said stopped after 30 days

Status: fixed

- **Found by** a model that tested in Chromium. The browser blocked the signed checkpoint's `http` URL, which is first used on day 31.
- **Cause.** The manual said that a pinned key needs no HTTPS, and asked for no CORS. `checkpoint` took such pins beside `--mirror`.
- **Fix.** `checkpoint` refuses mirrors for browsers if no URL for renewal has HTTPS, and the manual names HTTPS and CORS. Files that were made so still open.
- **Left.** Nothing checks the CORS header, since the signed file need not exist yet.
- **Tests.** `faults.apps.a_checkpoint_of_two_years_ago_renews_itself_from_its_vendors_key`.
