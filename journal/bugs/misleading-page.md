+++
status = "mended"
+++

# misleading-page: the page and the status showed figures that were old, low or misleading

## How it showed
An independent test used the page as an operator would.

| it showed | cause | now |
| --- | --- | --- |
| Ten tenants with one discard each hid the busiest one, and a VIP that was refused 500 times a second. | Any discard ranked above any volume. | Discards get half of the rows at most, the most first. The heading says when the table is cut. |
| With those tenants removed, the table was empty. | Rows were chosen before removed tenants were left out. | They are left out first. |
| Dead instances still carried 9,533 packets a second. | Their last report stood until a failover. | An instance that is out of reach has no figures, and the total says so. |
| 100, 1,000 and 10,000 packets a second read 75, 795 and 9,540. | Each slot's rate was rounded down. | What one slot loses by rounding goes to the next. |
| A tenant was refused 400 times a second by its quota, under a green headline, and the status called those strays. | Quotas were in the list of strays. | They are refusals, and a warning. |
| 1.19 GB read "1.19B", and 300 ports "0.0%". A tenant named `other` looked like the row for nobody's packets. | The formats. | "1.19 GB", "<0.1%" and "tenant other". |
| Beside a critical problem, the headline never said how an operation had ended. A phone showed three problems of six. | The layout. | Both are shown. |

## Cost
In the JSON of the status, a quota's refusals have `stray: false`, and an instance that is out of reach has 0 for `packets_per_s` and `busy`.

## Tests
- `the_status_shows_the_rate_of_light_traffic_and_none_for_an_instance_that_is_out_of_reach` in `crates/sim/tests/races/accounts.rs`
- `the_page_has_the_heaviest_account_and_the_most_refused_among_many_with_one_discard` in `crates/protocol/src/coordinator/leader/traffic.rs`
- `a_tenant_that_its_quota_turns_away_is_a_warning_and_no_stray` in `crates/sim/tests/races/tenants.rs`
- The formats and the layout have no test of their own.
