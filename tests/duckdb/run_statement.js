// Usage: node run_statement.js STATEMENT
// Prints the result as CSV, like `duckdb -csv -c STATEMENT`. The npm package has no such command.
import {DuckDBConnection} from '@duckdb/node-api';

const connection = await DuckDBConnection.create();
await connection.run(`COPY (${process.argv[2]}) TO '/dev/stdout' (FORMAT csv)`);
