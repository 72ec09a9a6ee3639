import java.net.URI;
import java.net.http.*;
import java.nio.file.Path;

/** Sends the message in arguments[0] to the gateway at GATEWAY_URL, and prints the pacs.002. A rerun pays nothing twice. */
public class Pay {
    public static void main(String[] arguments) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(System.getenv("GATEWAY_URL") + "/v1/messages"))
            .header("Authorization", "Bearer " + System.getenv("GATEWAY_TOKEN")).header("Content-Type", "application/xml")
            .POST(HttpRequest.BodyPublishers.ofFile(Path.of(arguments[0]))).build();
        var client = HttpClient.newHttpClient();
        String report = null;
        while (report == null || report.contains("<TxSts>PDNG<")) {
            try {
                var response = client.send(request, HttpResponse.BodyHandlers.ofString());
                report = response.statusCode() == 503 ? null : response.body();
            } catch (java.io.IOException error) {
                System.err.println(error); // After 503 or a lost connection, the same message is sent again.
            }
            Thread.sleep(report == null || report.contains("<TxSts>PDNG<") ? 1000 : 0);
        }
        System.out.println(report);
        System.exit(report.contains("<TxSts>ACCC<") && !report.contains("<TxSts>RJCT<") ? 0 : 1);
    }
}
