/** Tests of the status page in a browser, and of the monitoring dashboard. */
package winnow.cli.page;
